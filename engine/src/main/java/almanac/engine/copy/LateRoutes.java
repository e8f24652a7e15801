package almanac.engine.copy;

import almanac.engine.catalog.Holders;
import almanac.engine.core.TableName;
import almanac.engine.port.MappedFiles.Route;
import almanac.engine.storage.OpenRowSets;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Where a copy looks for the files that staging didn't bring, as when it is added or made again. With many copies, it
 * asks some of the other holders for each data file before the store. Each holder starts at another file, so copies
 * that are made together find most on each other, with nobody to coordinate them.
 */
public final class LateRoutes {
    /** So many copies all fetch from the store, whose three replicas then send a pass each. */
    public static final int FEW_COPIES = 3;

    /** Each that lacks the file costs a round trip, and each that has just frozen 2 s. */
    private static final int MOST_NEIGHBOURS = 8;

    private final String self;
    private final Holders holders;
    private final Predicate<String> isLive;
    private final LongSupplier random;

    public LateRoutes(String self, Holders holders, Predicate<String> isLive, LongSupplier random) {
        this.self = self;
        this.holders = holders;
        this.isLive = isLive;
        this.random = random;
    }

    /** For this node's copy of a table. */
    SequencedMap<FileRef, Route> plan(TableName table, List<FileRef> files) {
        List<String> nodes = files.stream().anyMatch(LateRoutes::isData) ? holders.withShareOf(table, self) : List.of();
        return plan(files, self, nodes, isLive, random);
    }

    /** In the order in which to fetch them. */
    static SequencedMap<FileRef, Route> plan(
            List<FileRef> files, String self, List<String> holders, Predicate<String> isLive, LongSupplier random) {
        boolean many = holders.size() > FEW_COPIES;
        List<String> others = holders.stream()
                .filter(id -> !id.equals(self) && isLive.test(id))
                .toList();
        List<FileRef> inOrder = new ArrayList<>(files);
        if (many) {
            Collections.rotate(inOrder, files.size() * holders.indexOf(self) / holders.size());
        }
        SequencedMap<FileRef, Route> routes = new LinkedHashMap<>();
        for (FileRef file : inOrder) {
            routes.put(file, many && isData(file) ? new Route(someOf(others, random), true) : Route.STORE);
        }
        return routes;
    }

    /** The live holders make an index in teams of three. In larger ones, asking around would cost more than it saves. */
    OpenRowSets.Partners partners(TableName table) {
        List<String> live = holders.ofFile(table).stream()
                .filter(id -> id.equals(self) || isLive.test(id))
                .toList();
        int index = live.indexOf(self);
        if (index < 0) {
            return OpenRowSets.Partners.NONE;
        }
        int place = index % FEW_COPIES;
        List<String> team =
                new ArrayList<>(live.subList(index - place, Math.min(live.size(), index - place + FEW_COPIES)));
        Collections.rotate(team, -place);
        return new OpenRowSets.Partners(List.copyOf(team.subList(1, team.size())), place);
    }

    /** Edits may be waiting for any other file, and it is too new for a neighbour to have. */
    public static boolean isData(FileRef file) {
        return file.address() instanceof Address.Stored stored && stored.kind() == Address.Kind.BASE;
    }

    private static List<String> someOf(List<String> nodes, LongSupplier random) {
        List<String> left = new ArrayList<>(nodes);
        List<String> chosen = new ArrayList<>();
        while (!left.isEmpty() && chosen.size() < MOST_NEIGHBOURS) {
            chosen.add(left.remove(Math.floorMod(random.getAsLong(), left.size())));
        }
        return chosen;
    }
}
