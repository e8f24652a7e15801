package almanac.server.backup;

import almanac.format.bytes.Address;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Snapshot;
import java.util.List;
import java.util.stream.Stream;

/**
 * A table as a backup holds it: a snapshot without history. The files that lay in packs are inline, and those that were
 * objects of their own are in the {@link BackupFolder}.
 */
record SavedTable(String name, Snapshot snapshot) {
    /** Leaves out the links to earlier versions and the last commit's change, whose files a backup doesn't copy. */
    static Snapshot withoutHistory(Snapshot snapshot) {
        Commit last = snapshot.commit();
        return new Snapshot(
                snapshot.version(),
                snapshot.seed(),
                snapshot.base(),
                snapshot.edits(),
                snapshot.outcomes(),
                snapshot.purgedThrough(),
                snapshot.forgottenThrough(),
                new Commit(last.kind(), last.revision(), last.wallMillis(), List.of(), 0, 0, Commit.NO_CHANGE),
                List.of());
    }

    static SavedTable decode(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new SavedTable(in.text(), Snapshot.decode(in.bytes()));
    }

    byte[] encode() {
        return new Encoder().text(name).bytes(snapshot.encode().inlineBytes()).toBytes();
    }

    Base base() {
        return Base.decode(snapshot.base().inlineBytes());
    }

    /** The files that are objects of their own. */
    List<FileRef> objects() {
        return Stream.concat(snapshot.files().stream(), base().files().stream())
                .filter(file -> file.address() instanceof Address.Stored)
                .distinct()
                .toList();
    }
}
