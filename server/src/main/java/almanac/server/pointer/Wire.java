package almanac.server.pointer;

import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.port.PointerStore.Condition;
import almanac.engine.port.PointerStore.Swap;
import almanac.engine.port.PointerStore.SwapResult;
import almanac.engine.port.PointerStore.Update;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bytes of log entries, their outcomes and the feed, and the paths that carry them. */
final class Wire {
    static final String ENTRY = "/entry";
    static final String CHANGES = "/changes";
    static final String RESYNC = "/resync";
    static final String IMAGE = "/image";
    static final String LOG = "/log";
    static final String JOIN = "/join";
    static final String MEMBERS = "/members";
    static final String REPORT = "/report";
    static final String SILENCE = "/silence";
    static final String WORD = "/word";
    static final String KEEP = "/keep";
    static final String RECLAIM = "/reclaim";
    /** From level 7. Refused until the member's disk has no entry or snapshot from before the revision {@code through}. */
    static final String FORGET = "/forget";
    /** Has a member pass a call on: {@code to} names another member, and {@code uri} the call. */
    static final String ONWARD = "/onward";

    static final int MAX_ENTRY_BYTES = 16 << 20;
    private static final int FORMAT_VERSION = 1;
    /** Updates of version 1, which a log may still hold, have no value that they go over. */
    private static final int ENTRY_VERSION = 2;

    /** What a log entry did. An entry with no swaps is a barrier. */
    record Outcome(long revision, List<SwapResult> results) {}

    private Wire() {}

    /** Swaps with no header, so that several calls' worth can be joined by {@link #entry}. */
    static byte[] swaps(List<Swap> swaps) {
        Encoder out = new Encoder(128 * swaps.size());
        for (Swap swap : swaps) {
            out.list(
                    swap.conditions(),
                    (condition, _) -> out.text(condition.key()).number(condition.generation()));
            out.list(swap.updates(), (update, _) -> {
                putValue(out.text(update.key()), update.value());
                putValue(out, update.over());
            });
        }
        return out.toBytes();
    }

    static byte[] entry(List<byte[]> swaps) {
        Encoder out = new Encoder().number(ENTRY_VERSION);
        swaps.forEach(part -> out.raw(part, 0, part.length));
        return out.toBytes();
    }

    static List<Swap> readEntry(byte[] entry) {
        boolean isFirstVersion = new Decoder(entry).number() == 1;
        Decoder in = new Decoder(entry).expectFormat(isFirstVersion ? 1 : ENTRY_VERSION, "a pointer log entry");
        List<Swap> swaps = new ArrayList<>();
        while (in.hasMore()) {
            swaps.add(new Swap(
                    in.list(_ -> new Condition(in.text(), in.number())),
                    in.list(_ -> new Update(in.text(), readValue(in), isFirstVersion ? null : readValue(in)))));
        }
        if (in.position() != entry.length) {
            throw new IllegalArgumentException("a pointer log entry is cut short");
        }
        return swaps;
    }

    /** A swap's revision follows from the one before the entry, so a flag for each is enough. */
    static byte[] outcome(long revisionBefore, boolean[] applied) {
        Encoder out = new Encoder(applied.length + 16).number(revisionBefore);
        for (boolean flag : applied) {
            out.flag(flag);
        }
        return out.toBytes();
    }

    static Outcome readOutcome(byte[] outcome) {
        Decoder in = new Decoder(outcome);
        long revision = in.number();
        List<SwapResult> results = new ArrayList<>();
        while (in.hasMore()) {
            results.add(in.flag() ? new SwapResult.Applied(++revision) : new SwapResult.Conflict(revision));
        }
        return new Outcome(revision, results);
    }

    static Encoder putChanges(Encoder out, Changes changes) {
        putHeadOf(out, changes);
        changes.changes().forEach(change -> putChange(out, change));
        return out;
    }

    /** Each of the changes must follow. */
    static Encoder putHeadOf(Encoder out, Changes changes) {
        return out.number(FORMAT_VERSION)
                .number(changes.revision())
                .flag(changes.complete())
                .number(changes.changes().size());
    }

    static void putChange(Encoder out, Change change) {
        putValue(out.text(change.key()).number(change.generation()), change.value());
    }

    static Changes readChanges(Decoder in) {
        in.expectFormat(FORMAT_VERSION, "the pointer feed");
        return new Changes(in.number(), in.flag(), in.list(Wire::readChange));
    }

    /** Each change is decoded whenever it is read. A whole map's objects would take more of a heap than the mirror does. */
    static Changes viewChanges(byte[] bytes, int start) {
        Decoder in = new Decoder(bytes, start).expectFormat(FORMAT_VERSION, "the pointer feed");
        long revision = in.number();
        boolean complete = in.flag();
        int[] starts = new int[in.count()];
        for (int index = 0; index < starts.length; index++) {
            starts[index] = in.position();
            in.span();
            in.number();
            if (in.flag()) {
                in.span();
            }
        }
        return new Changes(revision, complete, new AbstractList<>() {
            @Override
            public Change get(int index) {
                return readChange(new Decoder(bytes, starts[index]));
            }

            @Override
            public int size() {
                return starts.length;
            }
        });
    }

    private static Change readChange(Decoder in) {
        return new Change(in.text(), in.number(), readValue(in));
    }

    private static void putValue(Encoder out, byte @Nullable [] value) {
        out.flag(value != null);
        if (value != null) {
            out.bytes(value);
        }
    }

    private static byte @Nullable [] readValue(Decoder in) {
        return in.flag() ? in.bytes() : null;
    }
}
