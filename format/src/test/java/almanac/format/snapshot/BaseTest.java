package almanac.format.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.bytes.Address;
import almanac.format.cells.Columns;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.RunBuffer;
import almanac.format.rule.Trace;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class BaseTest {
    private static final Schema SCHEMA = new Schema(List.of("k"), 0);
    private static final FileSet FILES =
            new FileSet(List.of(new FileRef(new Address.Stored(Address.Kind.BASE, 7, 0), 100, 0, 1, 0)));
    private static final Base.Live DATA = Base.Live.of(Columns.of(SCHEMA), FileLayer.keyed(FILES, true));

    @Test
    void onlyUploadsPushAnUploadOutOfTheHistory() {
        long version = 1;
        Base base = Base.NONE.replace(version, 0, DATA, 3);
        for (int round = 0; round < 5; round++) {
            base = base.replace(++version, 0, Base.NONE.content(), 3).create(++version, SCHEMA);
        }
        for (int upload = 0; upload < 3; upload++) {
            base = base.replace(++version, 0, DATA, 3);
        }

        assertThat(base.oldestVersion()).isEqualTo(1);
        assertThat(base.replace(version + 1, 0, DATA, 3).oldestVersion()).isEqualTo(version - 2);
    }

    @Test
    void earlierFilesAreToldFromRewrittenOnesAndCountUntilTheyExpire() {
        Base.Live other = Base.Live.of(
                Columns.of(SCHEMA),
                FileLayer.keyed(
                        new FileSet(List.of(new FileRef(new Address.Stored(Address.Kind.BASE, 8, 0), 30, 0, 1, 0))),
                        true));
        Base merged = Base.NONE.replace(1, 10, DATA, 3).carryOn(2, 20, other, 0);
        Base dropped = Base.decode(
                merged.replace(3, 30, Base.NONE.content(), 3).encode().inlineBytes());

        assertThat(merged.earlier(0, 0)).isEqualTo(new Base.Earlier(0, 100));
        assertThat(dropped.earlier(0, 0)).isEqualTo(new Base.Earlier(30, 100));
        assertThat(dropped.earlier(21, 0)).isEqualTo(new Base.Earlier(30, 0));
        assertThat(dropped.earlier(31, 0)).isEqualTo(new Base.Earlier(0, 0));
    }

    @Test
    void lineageIsStoredAndABackupLeavesItsFilesOut() {
        RunBuffer traces = new RunBuffer();
        traces.add(Key.of(new KeyHash(1), new byte[] {'k'}), Trace.NAMED);
        Base first = Base.NONE.replace(1, 10, DATA, 3);
        Kept kept = Kept.of(new Table(Snapshot.none(1).numbered(1), first), 20);
        Lineage lineage = first.lineage()
                .replaced(new Tenure(2, 77, 20, 1000, false, 0, 1))
                .with(ColumnHistory.NONE
                        .and(new ColumnHistory.Step(
                                2,
                                ColumnHistory.Cause.FILE,
                                77,
                                3,
                                List.of(
                                        new ColumnHistory.Change(-5, "a", "b"),
                                        new ColumnHistory.Change(9, null, "c"))))
                        .with(List.of(new ColumnHistory.RestingRule(-6, "rule"))))
                .merged(3, List.of(traces.toRun()))
                .keeping(List.of(kept));
        UnaryOperator<FileRef> place = file -> file.at(new Address.Packed(5, 6, 7));
        Base base = first.replace(2, 20, DATA, 3).with(lineage).move(place, place);

        assertThat(Base.decode(base.encode().inlineBytes())).isEqualTo(base);
        assertThat(base.files()).hasSize(base.file().files().size() + 1);
        assertThat(base.withoutLineage().files()).isEqualTo(base.file().files());
        assertThat(base.withoutLineage().lineage().kept()).isEmpty();
    }
}
