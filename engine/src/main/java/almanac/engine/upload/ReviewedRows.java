package almanac.engine.upload;

import almanac.engine.admit.Charge;
import almanac.engine.admit.FairQueue;
import almanac.engine.catalog.Claims;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.history.Export;
import almanac.engine.history.History;
import almanac.engine.history.KeyedRows;
import almanac.engine.history.ObjectWriter;
import almanac.engine.history.Reads;
import almanac.engine.history.TableScan;
import almanac.engine.node.Node;
import almanac.engine.protocol.Upload;
import almanac.engine.rebase.Rebased;
import almanac.engine.rebase.Rebaser;
import almanac.engine.rebase.Replacement;
import almanac.engine.rebase.TooWideException;
import almanac.engine.storage.Label;
import almanac.engine.storage.LocalTables;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import almanac.format.cells.KeyKind;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the rows that a table would have if an upload in review were approved. The edits meet its file as they would then. Tasks only. */
record ReviewedRows(Node node, Upload upload, ReviewedFile file, Charge charge) {

    /** The keys of one round, unless their rows turn out too wide. */
    private static final int KEYS_AT_ONCE = 1024;

    /** Those of a table of ranges, where an address stands for up to 129 stored keys. */
    private static final int ADDRESSES_AT_ONCE = 32;

    /** Before a first round whose report nobody reads. */
    static Rebased nothing(Node node, Upload upload) {
        return Rebased.nothing(upload.terms(node.clock().read()), /* reportMayStop= */ true);
    }

    long version() {
        return file.table().version();
    }

    /** Only these keys' edits are met, so it costs the same however many the table has. Each round takes a turn in its tenant's line. */
    List<@Nullable Map<String, String>> of(List<String> texts, FairQueue rounds) {
        List<@Nullable Map<String, String>> rows = new ArrayList<>();
        KeyedRows.Size size = new KeyedRows.Size(/* isBounded= */ true);
        int atOnce = file.replacement().schema().match() == KeyKind.Match.CIDR ? ADDRESSES_AT_ONCE : KEYS_AT_ONCE;
        charge.awaitInTurn(node.sizes().sliceBytes());
        while (rows.size() < texts.size()) {
            List<String> some = texts.subList(rows.size(), Math.min(texts.size(), rows.size() + atOnce));
            try {
                rows.addAll(charge.inTurn(node.scheduler(), rounds, charge.tenant(), () -> round(some, size)));
            } catch (TooWideException e) {
                if (some.size() == 1) {
                    throw ErrorCode.TOO_LARGE.because(
                            "The edited rows of that key are too wide to look up. Export the upload.");
                }
                atOnce = some.size() / 2;
            }
        }
        return rows;
    }

    private List<@Nullable Map<String, String>> round(List<String> texts, KeyedRows.Size size) {
        KeyedRows.Asked asked = node.compute(() ->
                KeyedRows.Asked.of(file.replacement().schema(), file.table().hash(), texts));
        long mostBytes = texts.size() == 1 ? Long.MAX_VALUE : node.sizes().sliceBytes();
        Rebased met =
                Rebaser.ofKeys(node, upload.table(), file.meeting(nothing(node, upload)), asked.sorted(), mostBytes);
        return new KeyedRows(node, upload.table(), over(file.table(), met), charge).of(asked, size);
    }

    /** All the edits are met, under a pin of the table that also owns what that writes. */
    void export(LocalTables local, Reads.Output output) {
        if (!output.wants(version(), file.replacement().schema())) {
            return;
        }
        Export export = new Export(node, over(file.table(), nothing(node, upload)), charge);
        try (History.Pinned pinned = pin()) {
            long claim = pinned.claim().id();
            // Epoch 0 is the pin's own.
            ObjectWriter objects = new ObjectWriter(node, claim, 1).labelled(new Label(upload.table(), claim));
            Rebased met = new Rebaser(node, upload.table(), file.replacement(), () -> objects)
                    .advance(pinned.table(), nothing(node, upload));
            try (TableScan scan = TableScan.of(node, local, over(pinned.table(), met))) {
                export.write(scan, pinned.claim(), output);
            } finally {
                discard(met);
            }
        }
    }

    private History.Pinned pin() {
        if (!file.table().exists()) {
            return new History.Pinned(
                    file.table(), node.claims().open(null, Claims.Source.of(node.pointer(upload.table()))), () -> {});
        }
        try {
            return new History(node).pin(upload.table(), version());
        } catch (AlmanacException e) {
            throw e.code() == ErrorCode.VERSION_EXPIRED
                    ? ErrorCode.UNAVAILABLE.because("The table moved on while the export began. Try again.")
                    : e;
        }
    }

    /** The cleaner would keep them for as long as the history. */
    private void discard(Rebased met) {
        List<String> names = Stream.of(
                        met.edits(),
                        met.notes(),
                        met.report().runs(),
                        met.endings().traces())
                .flatMap(List::stream)
                .flatMap(run -> run.files().stream())
                .flatMap(saved -> saved.address() instanceof Address.Stored stored
                        ? Stream.of(ObjectNames.of(stored))
                        : Stream.empty())
                .toList();
        if (!names.isEmpty()) {
            var _ = node.store().delete(names);
        }
    }

    /** Only its columns and rows are of any use. */
    private Table over(Table table, Rebased met) {
        Replacement replacement = file.replacement();
        Snapshot was = table.snapshot();
        return new Table(
                new Snapshot(
                        was.version(),
                        was.seed(),
                        was.base(),
                        met.editsOver(table, replacement),
                        List.of(),
                        0,
                        0,
                        was.commit(),
                        List.of()),
                new Base(0, 0, Base.Live.of(replacement.columns(), replacement.fileOver(table)), List.of(), 0));
    }
}
