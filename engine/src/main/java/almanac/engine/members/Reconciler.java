package almanac.engine.members;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Level;
import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Membership.Entry;
import almanac.engine.catalog.Membership.State;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.TwoVoters;
import almanac.engine.catalog.Versioned;
import almanac.engine.cluster.Call;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.StoreEpoch;
import almanac.engine.port.StoreNodes;
import almanac.engine.task.Tasks;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the voters and the list of stores into line with the members, and retires the nodes that leave. Every pointer
 * node keeps a {@link Survey}, and the leader acts. Each step is one swap of the {@link Membership} that it was planned
 * from, so a step of a deposed leader fails, and the next leader goes on from the record. Tasks only.
 */
public final class Reconciler {
    private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);
    private static final long IDLE_MILLIS = 1000;
    private static final long BUSY_MILLIS = 200;
    private static final int TABLES_NAMED = 5;

    /** This node's member of the pointer service. */
    public interface Group {
        boolean leads();

        /** Those of the Raft log, sorted. Empty unless this member leads and no change is under way. */
        List<String> settledVoters();
    }

    /** @param up the nodes that vote, store or drain, and answer */
    public record Outlook(Membership membership, List<String> up, List<Wait> waits) {}

    /** Only the leader answers. */
    @JsonTypeName("outlook")
    public record AskOutlook() implements Call<Outlook> {
        @Override
        public Class<Outlook> replyType() {
            return Outlook.class;
        }
    }

    private final Node node;
    private final Catalog catalog;
    private final Policy policy;
    private final Group group;
    private final Survey survey;
    /** Null with a bucket. */
    private final @Nullable StoreChange storeChange;

    public Reconciler(Node node, Policy policy, Group group) {
        this.node = node;
        this.catalog = node.catalog();
        this.policy = policy;
        this.group = group;
        this.survey = new Survey(node.scheduler(), catalog, node.calls(), policy);
        StoreNodes stores = node.store().nodes();
        this.storeChange = stores == null ? null : new StoreChange(node.scheduler(), stores);
    }

    /** Any thread. */
    public void start() {
        new Requests(node, survey).start();
        node.calls().answer(AskOutlook.class, _ -> {
            if (!group.leads()) {
                throw ErrorCode.UNAVAILABLE.because("Node " + node.id() + " doesn't lead the pointer service.");
            }
            catalog.sync();
            Membership membership = catalog.read(Membership.FAMILY, "").get();
            List<Wait> waits = waits(membership);
            for (Entry member : membership.nodes()) {
                if (Draining.includes(catalog, member.id())) {
                    workOf(member).ifPresent(waits::add);
                }
            }
            return new Outlook(membership, survey.up(), waits);
        });
        Tasks.repeat(node.scheduler(), "reconcile the members", BUSY_MILLIS, this::round);
    }

    /** Those of the voters and the stores. Empty unless this node leads. */
    public List<Wait> waits() {
        Membership membership = Membership.of(catalog);
        return membership != null && group.leads() ? waits(membership) : List.of();
    }

    private void round() {
        Versioned<Membership> record = catalog.read(Membership.FAMILY, "");
        Membership now = record.value();
        if (now == null) {
            return;
        }
        survey.take(now);
        if (group.leads() && catalog.isFollowing()) {
            Optional<Membership> next =
                    changeVoters(now).or(() -> changeNode(now)).or(() -> changeStores(now));
            if (next.isPresent()) {
                take(record, next.get());
                return;
            }
        }
        if (!group.leads() || now.stores().isSettled()) {
            node.scheduler().sleep(IDLE_MILLIS - BUSY_MILLIS);
        }
    }

    private void take(Versioned<Membership> record, Membership next) {
        Transaction step = new Transaction().replace(record, next);
        record.get().nodes().stream()
                .filter(member -> next.retired().contains(member.id()))
                .forEach(member -> step.replace(catalog.read(Draining.FAMILY, member.id()), null)
                        .delete(Level.SPOKEN, member.id()));
        if (!next.voters().equals(record.get().voters())) {
            step.delete(TwoVoters.FAMILY, "");
        }
        if (catalog.swap(step)) {
            LOG.info("The members have changed: {}", describe(record.get(), next));
        }
    }

    private static String describe(Membership before, Membership after) {
        if (!after.voters().equals(before.voters())) {
            return "the voters are to be " + after.voters();
        }
        return before.nodes().stream()
                .filter(member -> !after.nodes().contains(member))
                .findAny()
                .map(member -> member.id() + " is "
                        + after.find(member.id())
                                .map(changed -> changed.state().name())
                                .orElse("RETIRED"))
                .orElseGet(after.stores()::toString);
    }

    private Optional<VoterPlan> voterPlan(Membership now) {
        List<String> voters = group.settledVoters();
        return voters.isEmpty() ? Optional.empty() : Optional.of(new VoterPlan(now, voters, node.id(), survey, policy));
    }

    private Optional<Membership> changeVoters(Membership now) {
        return voterPlan(now)
                .map(VoterPlan::next)
                .filter(next -> !next.equals(now.voters()))
                .map(now::withVoters);
    }

    private Optional<Membership> changeStores(Membership now) {
        if (storeChange == null) {
            // Store nodes beside a bucket hold nothing, so their list just follows the members.
            List<String> list = now.remaining(Role.STORE).stream()
                    .map(store -> StoreNodes.entry(store.id(), store.member().zone()))
                    .sorted()
                    .toList();
            return List.of(list).equals(now.stores().lists())
                    ? Optional.empty()
                    : Optional.of(now.withStores(StoreEpoch.first(now.epoch() + 1, list, List.of())));
        }
        StoreEpoch planned = new StorePlan(now, survey).next();
        StoreEpoch next = planned.equals(now.stores()) ? storeChange.next(now) : planned;
        return next.equals(now.stores()) ? Optional.empty() : Optional.of(now.withStores(next));
    }

    private Optional<Membership> changeNode(Membership now) {
        for (Entry member : now.nodes()) {
            String id = member.id();
            if (member.state() == State.REPLACED && survey.isSteady(id)) {
                return Optional.of(now.with(member.in(State.STAYING)));
            }
            if (member.state() == State.STAYING
                    && Survey.keepsData(member)
                    && survey.isOverdue(id)
                    && !isReliedOn(now, id)) {
                return Optional.of(now.with(member.in(State.REPLACED)));
            }
            if (member.isLeaving() && !isReliedOn(now, id) && workOf(member).isEmpty()) {
                return Optional.of(now.without(id));
            }
        }
        return Optional.empty();
    }

    /** Whether the node may vote, or hold the only replica of an object. */
    private boolean isReliedOn(Membership now, String id) {
        List<String> voters = group.settledVoters();
        return voters.isEmpty()
                || voters.contains(id)
                || now.voters().contains(id)
                || now.stores().ids().contains(id);
    }

    private Optional<Wait> workOf(Entry member) {
        String id = member.id();
        if (survey.mayRunUploads(id)) {
            return Optional.of(new Wait(id, id + " has yet to finish its uploads.", false));
        }
        List<TableName> tables = member.has(Role.SERVE)
                ? node.compute(
                        () -> node.holders().tablesOf(id).limit(TABLES_NAMED).toList())
                : List.of();
        return tables.isEmpty()
                ? Optional.empty()
                : Optional.of(new Wait(
                        id,
                        id + " still holds copies. Other nodes have yet to load tables such as " + tables + ".",
                        false));
    }

    private List<Wait> waits(Membership now) {
        List<Wait> waits = new ArrayList<>(voterPlan(now)
                .map(VoterPlan::waits)
                .orElseGet(() ->
                        List.of(new Wait(Wait.VOTERS, "The voters are changing to " + now.voters() + ".", false))));
        if (storeChange != null) {
            waits.addAll(new StorePlan(now, survey).waits());
        }
        return waits;
    }
}
