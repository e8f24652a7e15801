package almanac.engine.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.history.Remnant;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import almanac.format.bytes.Decoder;
import almanac.format.keyed.EntryBytes;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Judges whether a run that was deleted early can still be had, from what is saved for good and without the engine's reading. */
final class MergedRuns {
    private record Stored(Layer.Kind kind, String bytes) {
        long version() {
            return EntryBytes.versionAt(bytes.getBytes(ISO_8859_1), 0);
        }
    }

    private final FakeObjects objects;
    private final Map<Run, Map<String, Stored>> contents = new HashMap<>();

    MergedRuns(FakeObjects objects) {
        this.objects = objects;
    }

    /** For a run that a pointer names. */
    void remember(Run run) {
        if (!Remnant.objectsOf(run).isEmpty()) {
            contents.computeIfAbsent(run, this::read);
        }
    }

    /** The files of those runs that are gone, each of which must have a remnant that gives exactly its entries. */
    Set<FileRef> standIns(Stream<Run> runs) {
        Set<FileRef> files = new HashSet<>();
        runs.distinct().filter(this::isGone).forEach(run -> {
            assertThat(entriesOf(run)).as("what is left of %s", run).isEqualTo(contents.get(run));
            files.addAll(run.files());
        });
        return files;
    }

    private boolean isGone(Run run) {
        return Remnant.objectsOf(run).stream().anyMatch(object -> !objects.isSaved(ObjectNames.of(object)));
    }

    private Map<String, Stored> entriesOf(Run run) {
        if (!isGone(run)) {
            return read(run);
        }
        Remnant.Rest rest = Remnant.decode(objects.saved(Remnant.nameFor(run))).rest();
        Map<String, Stored> entries = entriesOf(rest.successor());
        entries.values().removeIf(entry -> entry.version() < rest.oldest() || entry.version() > run.newest());
        entries.putAll(read(rest.lost()));
        return entries;
    }

    private Map<String, Stored> read(Run run) {
        Map<String, Stored> entries = new HashMap<>();
        for (Layer layer : Run.layers(List.of(run))) {
            for (FileRef file : layer.files().files()) {
                byte[] bytes = file.address() instanceof Address.Inline ? file.inlineBytes() : objects.read(file);
                Decoder records = new Decoder(bytes, layer.layoutOf(file).recordsOffset());
                for (int row = 0; row < file.rows(); row++) {
                    int keyLength = records.count();
                    int valueLength = records.count();
                    int valueStart = records.position() + keyLength;
                    entries.put(
                            new String(bytes, records.position(), keyLength, ISO_8859_1),
                            new Stored(layer.kind(), new String(bytes, valueStart, valueLength, ISO_8859_1)));
                    records = new Decoder(bytes, valueStart + valueLength);
                }
            }
        }
        return entries;
    }
}
