package almanac.engine.commit;

import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Versioned;
import almanac.engine.node.Node;
import almanac.format.snapshot.Base;
import java.util.List;

/** A table's settings and holders, as a part of a draft's swap. */
record DraftPlacement(Node node, Draft draft) {
    /** Gives the table holders if it has none, so that an upload can be staged on them. */
    void giveHolders() {
        Versioned<Placement> placement = record();
        if (placement.value() == null) {
            draft.transaction()
                    .replace(
                            placement,
                            Placement.of(node.settings().defaultCopies())
                                    .on(node.members(), node.catalog(), draft.name()));
        } else {
            draft.transaction().require(placement.unchanged());
        }
    }

    /** Gives a dropped table the settings back that it had. */
    void bringBack(Base.Dropped dropped) {
        Versioned<Placement> placement = record();
        Placement had = Placement.FAMILY.decoder().apply(dropped.settings());
        List<String> holders = node.placement(draft.name()).holders();
        draft.transaction().replace(placement, had.heldBy(holders).on(node.members(), node.catalog(), draft.name()));
    }

    /** Makes the swap depend on them, since the mirror may be behind. */
    Placement settings() {
        draft.transaction().require(record().unchanged());
        return node.placement(draft.name());
    }

    Versioned<Placement> record() {
        if (!node.catalog().has(Placement.FAMILY.key(draft.name().toString()))) {
            // It may have come with this node's own swap, which the mirror doesn't show yet.
            node.catalog().awaitRevision(draft.generation());
        }
        return node.catalog().read(Placement.FAMILY, draft.name().toString());
    }
}
