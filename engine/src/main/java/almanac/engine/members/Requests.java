package almanac.engine.members;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Membership.Entry;
import almanac.engine.catalog.Membership.State;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Restarting;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.cluster.Call;
import almanac.engine.cluster.Sides;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.StoreEpoch;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What an operator may ask of the members. A pointer node checks it and records it, and the {@link Reconciler} does the rest. */
public final class Requests {
    /** Each may be sent again. It is answered with the members once it is recorded. */
    public sealed interface Request extends Call<Membership> {
        @Override
        default Class<Membership> replyType() {
            return Membership.class;
        }
    }

    /** Refused if another node has, or had, that id. */
    @JsonTypeName("add-node")
    public record Add(Entry node) implements Request {}

    /** With {@code force}, the nodes that take on its work need not be running. */
    @JsonTypeName("drain-node")
    public record Drain(String id, boolean force) implements Request {}

    /** Ends a drain, and a removal that is under way. */
    @JsonTypeName("keep-node")
    public record Keep(String id) implements Request {}

    /** With {@code lost}, the objects on its disk are given up. With {@code force}, too few nodes may be left. */
    @JsonTypeName("remove-node")
    public record Remove(String id, boolean lost, boolean force) implements Request {}

    /** The serving nodes that a rolling restart has yet to stop, the next first. Refused if no node could stand in for one. */
    @JsonTypeName("restart-nodes")
    public record Restart(List<String> ids) implements Request {}

    private final Node node;
    private final Catalog catalog;
    private final Survey survey;

    Requests(Node node, Survey survey) {
        this.node = node;
        this.catalog = node.catalog();
        this.survey = survey;
    }

    void start() {
        answer(Add.class, this::add);
        answer(Drain.class, this::drain);
        answer(Keep.class, this::keep);
        answer(Remove.class, this::remove);
        answer(Restart.class, this::restart);
    }

    private interface Plan<R> {
        Membership next(R request, Membership now, Transaction transaction);
    }

    /** Every request writes the record, so that two which are each fine alone can't both pass their checks. */
    private <R extends Request> void answer(Class<R> type, Plan<R> plan) {
        node.calls().answer(type, request -> {
            catalog.update(transaction -> {
                Versioned<Membership> record = catalog.read(Membership.FAMILY, "");
                transaction.replace(record, plan.next(request, record.get(), transaction));
            });
            return catalog.read(Membership.FAMILY, "").get();
        });
    }

    private Membership add(Add add, Membership now, Transaction transaction) {
        String id = add.node().id();
        if (now.retired().contains(id)
                || now.find(id)
                        .filter(other -> !other.in(State.STAYING).equals(add.node()))
                        .isPresent()) {
            throw ErrorCode.CONFLICT.because("Another node has taken the id " + id + ". Run this command again.");
        }
        // An earlier release may have left it, from another node of that id.
        transaction.replace(catalog.read(Draining.FAMILY, id), null);
        return now.with(add.node());
    }

    private Membership keep(Keep keep, Membership now, Transaction transaction) {
        Entry member = find(now, keep.id());
        transaction.replace(catalog.read(Draining.FAMILY, keep.id()), null);
        return member.isLeaving() ? now.with(member.in(State.STAYING)) : now;
    }

    private Membership drain(Drain drain, Membership now, Transaction transaction) {
        return drain(drain, now, survey.ask(now.nodes()).keySet(), transaction);
    }

    private Membership drain(Drain drain, Membership now, Set<String> running, Transaction transaction) {
        Entry member = find(now, drain.id());
        // A node that is down does no work that would end with it.
        boolean isRunning = running.contains(member.id());
        for (Role role : member.member().roles()) {
            List<String> heirs = heirsOf(member.id(), role, now);
            if (heirs.isEmpty() && node.members().sides().isRemote(member.id())) {
                // The last node of a remote zone. Home has every table.
                continue;
            }
            if (heirs.stream().noneMatch(id -> drain.force() || !isRunning || running.contains(id))) {
                throw ErrorCode.CONFLICT.because(
                        "There is no other running node that can take on the role %s from %s. Add or start one first."
                                .formatted(role.label(), member.id()));
            }
            if (role == Role.SERVE && isRunning) {
                requireRunningHeirs(member.id(), heirs, running);
            }
        }
        transaction.replace(
                catalog.read(Draining.FAMILY, member.id()),
                new Draining(node.scheduler().wallMillis()));
        return now;
    }

    /** A running node's copy goes only once all that stay have caught up, and a lost node is given up only beside three. */
    private void requireRunningHeirs(String id, List<String> heirs, Set<String> running) {
        List<String> down =
                heirs.stream().filter(heir -> !running.contains(heir)).toList();
        int takers = heirs.size() - down.size();
        Sides sides = node.members().sides();
        if (takers >= sides.copiesOn(sides.of(id), Placement.DEFAULT.copies())) {
            return;
        }
        for (String heir : down) {
            Optional<TableName> stuck = node.compute(() -> node.holders()
                    .tablesOf(id)
                    .filter(table ->
                            sides.copiesOn(sides.of(id), node.placement(table).copies()) > takers
                                    || node.holders().all(table).contains(heir))
                    .findFirst());
            if (stuck.isPresent()) {
                throw ErrorCode.CONFLICT.because(
                        "%s can't give up its copy of %s while %s is not running. Start or remove that node first."
                                .formatted(id, stuck.get(), heir));
            }
        }
    }

    private Membership remove(Remove remove, Membership now, Transaction transaction) {
        if (now.retired().contains(remove.id())) {
            return now;
        }
        Entry member = find(now, remove.id());
        if (!member.isLeaving()) {
            Set<String> running = survey.ask(now.nodes()).keySet();
            if (!remove.force()) {
                requireEnoughBeside(member, Role.STORE, now, running);
                requireEnoughBeside(member, Role.POINTER, now, running);
            }
            var _ = drain(new Drain(member.id(), remove.force()), now, running, transaction);
        }
        Membership next =
                now.with(member.in(remove.lost() || member.state() == State.LOST ? State.LOST : State.LEAVING));
        if (remove.lost() && member.has(Role.STORE) && node.store().nodes() != null) {
            requireEveryObject(next);
        }
        return next;
    }

    /** Another node counts if it holds the data, or runs and so can take it. The plans wait for it either way. */
    private static void requireEnoughBeside(Entry leaver, Role role, Membership now, Set<String> running) {
        List<String> holders = role == Role.POINTER
                ? now.voters()
                : StoreEpoch.idsIn(now.stores().list());
        List<String> others = now.remaining(role).stream()
                .map(Entry::id)
                .filter(id -> !id.equals(leaver.id()))
                .toList();
        List<String> idle = others.stream()
                .filter(id -> !holders.contains(id) && !running.contains(id))
                .toList();
        if (leaver.has(role) && others.size() - idle.size() < Membership.FEWEST) {
            throw ErrorCode.CONFLICT.because(
                    "With fewer than %d %s nodes the cluster won't survive the loss of one. %s"
                            .formatted(
                                    Membership.FEWEST,
                                    role.label(),
                                    idle.isEmpty()
                                            ? "Add another first, or add --force."
                                            : "The nodes " + idle
                                                    + " don't count, since they hold no data and aren't running. Start them first, or add others."));
        }
    }

    private static void requireEveryObject(Membership next) {
        Set<String> kept = new HashSet<>(next.stores().ids());
        List<String> lost = next.nodes().stream()
                .filter(member -> member.state() == State.LOST && kept.contains(member.id()))
                .map(Entry::id)
                .toList();
        lost.forEach(kept::remove);
        if (!next.stores().isCoveredBy(kept)) {
            throw ErrorCode.CONFLICT.because("Objects may lie only on " + lost
                    + ". Start this node, with an empty folder if its disk is lost, and then remove it.");
        }
    }

    private Membership restart(Restart restart, Membership now, Transaction transaction) {
        for (String id : restart.ids()) {
            if (heirsOf(id, Role.SERVE, now).isEmpty()) {
                Optional<TableName> exposed = node.compute(() -> node.holders()
                        .tablesOf(id)
                        .filter(table ->
                                node.placement(table).present().shards().contains(List.of(id)))
                        .findFirst());
                if (exposed.isPresent()) {
                    throw ErrorCode.CONFLICT.because(
                            "%s has only one copy, on %s, and no other node can take one, so its lookups would fail during the restart. Add a serving node, or add --force."
                                    .formatted(exposed.get(), id));
                }
            }
        }
        transaction.replace(
                catalog.read(Restarting.FAMILY, ""),
                restart.ids().isEmpty() ? null : new Restarting(restart.ids().getFirst()));
        return now;
    }

    private List<String> heirsOf(String id, Role role, Membership now) {
        return now.remaining(role).stream()
                .map(Entry::id)
                .filter(other -> !other.equals(id) && !Draining.includes(catalog, other))
                .filter(node.members().sides().isOn(node.members().sides().of(id)))
                .toList();
    }

    private static Entry find(Membership now, String id) {
        return now.find(id)
                .orElseThrow(() -> ErrorCode.NOT_FOUND.because("There is no node '" + id + "' in the cluster."));
    }
}
