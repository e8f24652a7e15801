package almanac.engine.simulation;

import almanac.engine.port.MappedFiles;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.ObjectNames;
import almanac.format.Address;
import almanac.format.CorruptFileException;
import almanac.format.FileRef;
import almanac.format.KeyedFile;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A serving node's local files, as one process sees them. The map of files outlasts the process. */
final class FakeDisk implements MappedFiles {
    private final Life life;
    private final ObjectStore store;
    private final NavigableMap<String, byte[]> files;
    private final Set<String> opening = new HashSet<>();
    private final NavigableMap<String, Mapping> open = new TreeMap<>();

    private record Mapping(FileRef file, byte[] bytes) {}

    FakeDisk(Life life, ObjectStore store, NavigableMap<String, byte[]> files) {
        this.life = life;
        this.store = store;
        this.files = files;
    }

    /** Damages a stretch of an open file, in its mapping and on the disk. */
    void rotOne() {
        if (!open.isEmpty()) {
            String name = life.world.dice.among(List.copyOf(open.keySet()));
            byte[] bytes = open.get(name).bytes();
            int from = (int) life.world.dice.between(0, bytes.length - 1);
            int to = (int) life.world.dice.between(from + 1, bytes.length);
            for (int at = from; at < Math.min(to, bytes.length); at++) {
                bytes[at] ^= (byte) life.world.dice.any();
            }
            files.put(name, bytes.clone());
            life.world.hasDamage = true;
        }
    }

    @Override
    public CompletableFuture<KeyedFile> open(FileRef file, Route route) {
        String name = nameOf(file);
        if (open.containsKey(name) || !opening.add(name)) {
            throw new AssertionError(name + " is opened again before its release");
        }
        return life.spawn(() -> {
            try {
                if (!isSound(file)) {
                    byte[] bytes = new byte[file.length()];
                    life.await(store.stream(name, bytes.length, (_, piece) -> piece.get(bytes)));
                    files.put(name, bytes);
                }
                open.put(name, new Mapping(file, files.get(name).clone()));
                return KeyedFile.of(open.get(name).bytes());
            } catch (RuntimeException e) {
                // Nobody releases a file that didn't open.
                files.remove(name);
                throw e;
            } finally {
                opening.remove(name);
            }
        });
    }

    @Override
    public void release(FileRef file) {
        Mapping mapping = open.remove(nameOf(file));
        if (mapping == null) {
            throw new AssertionError(nameOf(file) + " is released, but isn't open");
        }
        // Whoever reads on meets damage.
        Arrays.fill(mapping.bytes(), (byte) 0x7f);
        files.remove(nameOf(file));
    }

    @Override
    public void deleteLeftovers() {
        files.keySet().removeIf(name -> !open.containsKey(name) && !opening.contains(name));
    }

    private boolean isSound(FileRef file) {
        try {
            file.verify(MemorySegment.ofArray(files.getOrDefault(nameOf(file), new byte[0])));
            return true;
        } catch (CorruptFileException e) {
            return false;
        }
    }

    private static String nameOf(FileRef file) {
        return ObjectNames.of((Address.Stored) file.address());
    }
}
