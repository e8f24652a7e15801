package almanac.engine.rewrite;

import almanac.format.FileChanges;
import almanac.format.FileLayer;
import almanac.format.Layer;
import almanac.format.Run;
import java.util.List;

/**
 * What a merge brings beside its file.
 *
 * @param named a changed or a removed row for each key that it names. Only those meet their edits
 * @param dueNotes some of the table's runs of notes, which {@code joinedNotes} can take the place of
 */
public record Merged(Run named, FileChanges changes, List<Run> dueNotes, Run joinedNotes) {
    public long keys() {
        return named.inserts().rows() + named.deletes().rows();
    }

    List<Layer> layers() {
        return FileLayer.layersOf(List.of(named));
    }

    /** The notes of the keys that it doesn't name stay. */
    List<Run> notesOver(List<Run> notes) {
        return dueNotes.isEmpty() ? notes : Run.substitute(notes, dueNotes, joinedNotes);
    }
}
