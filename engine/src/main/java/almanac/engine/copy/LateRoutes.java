package almanac.engine.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.catalog.Holders;
import almanac.engine.cluster.Members;
import almanac.engine.cluster.Sides;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.port.MappedFiles.Route;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.OpenRowSets;
import almanac.format.bytes.Address;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Where a copy looks for the files that staging didn't bring, as when it is added or made again. With many copies, it
 * asks some of the other holders for each data file before the store. Each holder starts at another file, so copies
 * that are made together find most on each other, with nobody to coordinate them. Only those of its own zone are asked. In a remote zone
 * all large files come through {@link Gateways}, staged ones too.
 */
public final class LateRoutes {
    /** So many copies all fetch from the store, whose three replicas then send a pass each. */
    public static final int FEW_COPIES = 3;

    /** Each that lacks the file costs a round trip, and each that has just frozen 2 s. */
    private static final int MOST_NEIGHBOURS = 8;

    private static final KeyHash RANKING = new KeyHash(0);

    private final String self;
    private final Holders holders;
    private final Members members;
    private final LongSupplier random;

    public LateRoutes(String self, Holders holders, Members members, LongSupplier random) {
        this.self = self;
        this.holders = holders;
        this.members = members;
        this.random = random;
    }

    /** For this node's copy of a table. */
    SequencedMap<FileRef, Route> plan(TableName table, List<FileRef> files) {
        if (members.sides().isRemote()) {
            List<String> others =
                    holders.live(table).stream().filter(id -> !id.equals(self)).toList();
            SequencedMap<FileRef, Route> routes = new LinkedHashMap<>();
            files.forEach(file -> routes.put(file, throughGateway(file, others)));
            return routes;
        }
        List<String> nodes =
                files.stream().anyMatch(LateRoutes::isData) ? inOwnZone(holders.withShareOf(table, self)) : List.of();
        return plan(files, self, nodes, fewCopiesIn(members.zoneOf(self), members), members::isLive, random);
    }

    /** For a file that a builder has sent this way. */
    Route staged(TableName table, FileRef file, Route sent) {
        return members.sides().isRemote()
                ? plan(table, List.of(file)).firstEntry().getValue()
                : sent;
    }

    /** How many copies in a zone may each fetch a file from the store: one for each replica there, or else one for all. */
    public static int fewCopiesIn(String zone, Members members) {
        List<String> stores = members.with(Role.STORE);
        return stores.isEmpty() || zone.isEmpty()
                ? FEW_COPIES
                : Math.clamp(
                        stores.stream()
                                .map(members::zoneOf)
                                .filter(zone::equals)
                                .count(),
                        1,
                        FEW_COPIES);
    }

    private Route throughGateway(FileRef file, List<String> others) {
        if (others.isEmpty() || !(file.address() instanceof Address.Stored stored)) {
            return Route.STORE;
        }
        String name = ObjectNames.of(stored);
        String gateway = Stream.concat(Stream.of(self), others.stream())
                .max(Comparator.comparingLong(id -> RANKING.of((id + " " + name).getBytes(UTF_8))))
                .orElseThrow();
        return new Route(someOf(others, random), true, gateway);
    }

    private List<String> inOwnZone(List<String> nodes) {
        return nodes.stream()
                .filter(id -> members.sides().distanceTo(id) == Sides.Distance.SAME_ZONE)
                .toList();
    }

    /** In the order in which to fetch them. */
    static SequencedMap<FileRef, Route> plan(
            List<FileRef> files,
            String self,
            List<String> holders,
            int few,
            Predicate<String> isLive,
            LongSupplier random) {
        boolean many = holders.size() > few;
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

    /** The live holders of a zone make an index in teams of three. In larger ones, asking around would cost more than it saves. */
    OpenRowSets.Partners partners(TableName table) {
        List<String> live = inOwnZone(holders.ofFile(table)).stream()
                .filter(id -> id.equals(self) || members.isLive(id))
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
