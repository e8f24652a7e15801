package almanac.engine.rebase;

import almanac.format.keyed.Run;
import almanac.format.snapshot.FileChanges;

/**
 * What a merge brings beside its file.
 *
 * @param named a changed or a removed row for each key that it names. Only those meet their edits
 */
public record Merged(Run named, FileChanges changes) {
    public long keys() {
        return named.inserts().rows() + named.deletes().rows();
    }
}
