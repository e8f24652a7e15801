package almanac.engine.history;

import almanac.engine.catalog.Ids;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.ObjectStore.Listed;
import almanac.format.bytes.Address;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Run;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the history needs of a run that a merge has replaced, so that the run itself can go. Merges write each entry many
 * times, and nearly all of a run's entries live on in its successor. It is an object of the run's owner, and is swept with that.
 *
 * @param rest null for a run of outcomes, which no earlier version reads
 */
public record Remnant(TableName table, Run run, @Nullable Rest rest) {

    public static final String PREFIX = "remnant/";

    private static final int FORMAT_VERSION = 1;

    /** The run's entries are those of {@code lost}, and those of {@code successor} from {@code oldest} to its newest version. */
    public record Rest(Run successor, long oldest, Run lost) {}

    /** The objects of a run that can have a remnant, which is one that a claim wrote. None for any other. */
    public static List<Address.Stored> objectsOf(Run run) {
        List<Address.Stored> objects = new ArrayList<>();
        for (FileRef file : run.files()) {
            if (file.address() instanceof Address.Stored object) {
                objects.add(object);
            }
        }
        boolean isOfOneClaim = objects.stream()
                .allMatch(object -> object.owner() == objects.getFirst().owner() && !Ids.isRandom(object.owner()));
        return isOfOneClaim ? objects : List.of();
    }

    /** Finds every remnant that was saved before the call. */
    public static @Nullable Remnant find(Node node, Run run) {
        List<Listed> listed =
                objectsOf(run).isEmpty() ? List.of() : node.await(node.store().list(nameFor(run), "", 1));
        try {
            return listed.isEmpty() ? null : read(node, listed.getFirst());
        } catch (MissingObjectException _) {
            // Its put failed, or it has been swept.
            return null;
        }
    }

    public static Remnant read(Node node, Listed object) {
        byte[] bytes = node.await(node.store().get(object.name(), 0, Math.toIntExact(object.length()), Lane.BULK));
        return decode(bytes);
    }

    public static Remnant decode(byte[] bytes) {
        FileRef.verifySealed(bytes);
        Decoder in = new Decoder(bytes).expectFormat(FORMAT_VERSION, "a remnant");
        return new Remnant(
                TableName.parse(in.text()),
                Run.decode(in),
                in.flag() ? new Rest(Run.decode(in), in.number(), Run.decode(in)) : null);
    }

    /** Two merges of one run may both save one. Either will do. */
    public void save(Node node) {
        Encoder out = new Encoder().number(FORMAT_VERSION).text(table.toString());
        run.encode(out);
        out.flag(rest != null);
        if (rest != null) {
            rest.successor().encode(out);
            rest.lost().encode(out.number(rest.oldest()));
        }
        node.await(node.store().put(nameFor(run), FileRef.seal(out).inlineBytes(), Lane.BULK));
    }

    public long owner() {
        return objectsOf(run).getFirst().owner();
    }

    public static String nameFor(Run run) {
        Address.Stored first = objectsOf(run).getFirst();
        return PREFIX + Ids.text(first.owner()) + "/" + Ids.text(first.sequence());
    }
}
