package almanac.engine.upload;

import almanac.engine.history.Traces;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.protocol.Upload;
import almanac.engine.rebase.SomeKeys;
import almanac.engine.storage.Nearby;
import almanac.engine.storage.SliceReader;
import almanac.format.cells.Key;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** The keys that merges have named since an upload's base. Tasks only. */
record MergedKeys(Node node, Upload upload, Table table) {
    long sum(ToIntFunction<SomeKeys> count) {
        return bySlice(count::applyAsInt).stream().mapToLong(Integer::longValue).sum();
    }

    /** No fewer than there are. */
    long atMost() {
        return table.lineage().trail().after(upload.base()).stream()
                .mapToLong(run -> run.inserts().rows())
                .sum();
    }

    /** Takes a slice of them at a time. */
    <T> List<T> bySlice(Function<SomeKeys, T> work) {
        List<Run> trail = table.lineage().trail().after(upload.base());
        if (trail.isEmpty()) {
            return List.of();
        }
        SliceReader reader = node.slices(table.hash(), Nearby.NONE, Lane.BULK);
        int bits = Traces.sliceBits(node, trail);
        List<T> results = new ArrayList<>();
        for (Slice slice : Slice.ALL.split(bits)) {
            results.add(node.workspace()
                    .with(upload.table().tenant(), Traces.HEAP_FACTOR * (Run.bytes(trail) >> bits), () -> {
                        List<Key> named = Traces.keysAfter(node, reader, trail, upload.base(), slice);
                        return work.apply(new SomeKeys(node, upload.table(), table, reader, Lane.BULK, slice, named));
                    }));
        }
        return results;
    }
}
