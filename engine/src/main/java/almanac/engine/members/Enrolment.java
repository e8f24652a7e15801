package almanac.engine.members;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Membership.Entry;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.node.Node;
import almanac.engine.task.Tasks;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Every node's own part: it follows the members, answers the {@link Survey}, and tells the map of itself once after its start. */
public final class Enrolment {
    private static final long PAUSE_MILLIS = 500;

    /** A node isn't ready before the map has its levels. */
    private static final long STARTING_PAUSE_MILLIS = 20;

    private Enrolment() {}

    /** Call it before the engine starts. */
    public static void start(Node node, Entry self, Supplier<Checkup> checkup) {
        Catalog catalog = node.catalog();
        Membership.follow(
                catalog,
                changed -> node.members()
                        .replace(changed.nodes().stream().map(Entry::member).toList()));
        node.calls().answer(Checkup.Ask.class, _ -> {
            if (!catalog.isFollowing()) {
                throw ErrorCode.UNAVAILABLE.because("Node " + self.id() + " doesn't follow the map.");
            }
            return checkup.get();
        });
        Upgrades.answerAt(node);
        // A forced start may bring a map from before this node entered.
        AtomicBoolean hasEntered = new AtomicBoolean();
        Tasks.repeat(node.scheduler(), "enter the cluster", PAUSE_MILLIS, () -> {
            while (!catalog.hasSynced()) {
                node.scheduler().sleep(STARTING_PAUSE_MILLIS);
            }
            Membership now = Membership.of(catalog);
            if (now == null || now.retired().contains(self.id())) {
                return;
            }
            if (!Upgrades.isEnrolled(node)) {
                Upgrades.enrol(node);
            }
            if (!hasEntered.get() || now.find(self.id()).isEmpty()) {
                enter(catalog, self);
                hasEntered.set(true);
            }
        });
    }

    /** A node's own cluster.json has the last word on its address, zone and roles. */
    private static void enter(Catalog catalog, Entry self) {
        catalog.update(transaction -> {
            Versioned<Membership> record = catalog.read(Membership.FAMILY, "");
            Entry known = record.get().find(self.id()).orElse(null);
            Entry next = known == null ? self : self.in(known.state());
            for (Role role : List.of(Role.POINTER, Role.STORE)) {
                if (known != null && known.has(role) && !self.has(role)) {
                    throw ErrorCode.CONFLICT.because(
                            "The cluster knows %s with the role %s, which cluster.json doesn't give it. Put the role back. To be rid of it, add a new node and remove this one."
                                    .formatted(self.id(), role.label()));
                }
            }
            if (!next.equals(known) && !record.get().retired().contains(self.id())) {
                transaction.replace(record, record.get().with(next));
            }
        });
    }
}
