package almanac.engine.catalog;

import almanac.engine.cluster.Member;
import almanac.engine.core.Role;
import almanac.engine.port.PointerStore;
import almanac.engine.port.StoreEpoch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who is in the cluster. It is one record, so each change is one swap that rests on all of it. The first cold start
 * writes it.
 *
 * @param epoch rises with each change
 * @param voters the pointer nodes that should vote. Those that do are in the Raft log, and follow one at a time
 * @param retired the ids of removed nodes, which are never used again
 * @param replicated the roles whose data has at some time been on {@link #FEWEST} nodes. Null in a record of format 4
 */
public record Membership(
        long epoch,
        List<Entry> nodes,
        List<String> voters,
        StoreEpoch stores,
        List<String> retired,
        @Nullable List<Role> replicated) {
    public static final Family<Membership> FAMILY = Family.of("members", Membership.class);

    /** Of pointer or store nodes, to go on after the loss of one. */
    public static final int FEWEST = 3;

    public Membership {
        List<Role> roles = new ArrayList<>();
        for (Role role : List.of(Role.POINTER, Role.STORE)) {
            int holders = role == Role.POINTER ? voters.size() : stores.list().size();
            long members = nodes.stream().filter(node -> node.has(role)).count();
            long removed = retired.stream().filter(id -> mayHaveHad(role, id)).count();
            boolean wasBefore = replicated != null
                    ? replicated.contains(role)
                    : members > 1 && members + removed >= FEWEST && (holders > 1 || removed > 0);
            if (wasBefore || holders >= FEWEST) {
                roles.add(role);
            }
        }
        replicated = List.copyOf(roles);
    }

    public Membership(long epoch, List<Entry> nodes, List<String> voters, StoreEpoch stores, List<String> retired) {
        this(epoch, nodes, voters, stores, retired, List.of());
    }

    /** An older record has only the ids of its removed nodes. A node with a single role is named after it. */
    private static boolean mayHaveHad(Role role, String id) {
        return Stream.of(Role.values()).noneMatch(other -> other != role && id.matches(other.label() + "-\\d+"));
    }

    public enum State {
        STAYING,
        /** It has been away for long, and has no vote and no share of the store. It gets them anew if it returns. */
        REPLACED,
        /** It is retired once others have all its work. */
        LEAVING,
        /** The same, and the operator has given up the objects on its disk. */
        LOST
    }

    /** @param address how to reach it, in a form that only the server reads */
    public record Entry(Member member, String address, State state) {
        public String id() {
            return member.id();
        }

        public boolean has(Role role) {
            return member.roles().contains(role);
        }

        public boolean isLeaving() {
            return state == State.LEAVING || state == State.LOST;
        }

        public Entry in(State next) {
            return new Entry(member, address, next);
        }
    }

    /** Null until the mirror has a map. */
    public static @Nullable Membership of(Catalog catalog) {
        return catalog.get(FAMILY, "");
    }

    /** Null for a map that this release has yet to start from. */
    public static @Nullable Membership of(PointerStore.Changes map) {
        return FAMILY.find(map, "");
    }

    /** The listener is told of the first record and of each change, in the task that applied it. It must not wait. */
    public static void follow(Catalog catalog, Consumer<Membership> listener) {
        catalog.onChange(key -> {
            Membership changed = key.equals(FAMILY.prefix()) ? of(catalog) : null;
            if (changed != null) {
                listener.accept(changed);
            }
        });
    }

    public Optional<Entry> find(String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findAny();
    }

    /** The nodes of a role that are not being removed. */
    public List<Entry> remaining(Role role) {
        return nodes.stream()
                .filter(node -> node.has(role) && !node.isLeaving())
                .toList();
    }

    public boolean isRemaining(String id) {
        return find(id).filter(node -> !node.isLeaving()).isPresent();
    }

    public boolean isLeaving(String id) {
        return find(id).filter(Entry::isLeaving).isPresent();
    }

    public boolean hasReplicated(Role role) {
        return replicated != null && replicated.contains(role);
    }

    public String zoneOf(String id) {
        return find(id).map(node -> node.member().zone()).orElse("");
    }

    /** Adds the node, or replaces the one with its id. */
    public Membership with(Entry node) {
        List<Entry> next = new ArrayList<>(nodes);
        find(node.id()).ifPresentOrElse(old -> next.set(next.indexOf(old), node), () -> next.add(node));
        return new Membership(epoch + 1, next, voters, stores, retired, replicated);
    }

    public Membership withVoters(List<String> next) {
        return new Membership(epoch + 1, nodes, next, stores, retired, replicated);
    }

    /** For a forced start among the voters of an earlier record. Those that have been removed since are members again. */
    public Membership withVotersOf(Membership earlier) {
        List<Entry> next = new ArrayList<>(nodes);
        earlier.nodes.stream()
                .filter(node ->
                        earlier.voters.contains(node.id()) && find(node.id()).isEmpty())
                .forEach(next::add);
        List<String> gone =
                retired.stream().filter(id -> !earlier.voters.contains(id)).toList();
        return new Membership(epoch + 1, next, earlier.voters, stores, gone, replicated);
    }

    public Membership withStores(StoreEpoch next) {
        return new Membership(epoch + 1, nodes, voters, next, retired, replicated);
    }

    public Membership without(String id) {
        return new Membership(
                epoch + 1,
                nodes.stream().filter(node -> !node.id().equals(id)).toList(),
                voters,
                stores,
                Stream.concat(retired.stream(), Stream.of(id)).toList(),
                replicated);
    }

    /** For a cold start at that revision, which is above every epoch so far, even those of swaps that were lost. */
    public Membership startedAt(long revision) {
        return new Membership(
                revision,
                nodes,
                voters,
                new StoreEpoch(revision, revision, stores.list(), stores.former(), stores.away(), stores.lost()),
                retired,
                replicated);
    }
}
