package almanac.server.pointer;

import almanac.engine.catalog.Membership;
import almanac.server.disk.ProofFolder;
import java.io.IOException;
import java.util.Optional;

/**
 * A restarted voter's disk that keeps the {@link Pledge} of its last process. Once others {@linkplain Word#isConfirmedBy
 * confirm} that no process has come between, the member may resume as if it had lived on.
 *
 * @param log the snapshot with the whole log applied
 */
record Comeback(Pledge.Left pledge, Image log, Word word) {
    /** Empty where there may be a sole voter, whom nobody could confirm. */
    static Optional<Comeback> of(String self, ProofFolder proofs, MemberDisk disk, Contacts contacts)
            throws IOException {
        Pledge.Left pledge =
                Pledge.leftIn(proofs).filter(left -> left.fits(contacts.all())).orElse(null);
        if (pledge == null) {
            return Optional.empty();
        }
        Optional<Image> kept = disk.load()
                .filter(log -> pledge.isKeptBy(log.position()))
                .filter(log ->
                        log.voters().certain().size() > 1 && log.voters().all().contains(self));
        kept.ifPresent(log -> lookUpVoters(log, contacts));
        return kept.map(log -> new Comeback(
                pledge,
                log,
                new Word(self, log.position().groupId(), pledge.run(), log.voters(), Runs.FAMILY.in(log.map()))));
    }

    /** Nobody knows how much of the log is committed, so the member goes on from its snapshot. */
    Promises promises(MemberDisk disk, Contacts contacts) throws IOException {
        Image snapshot = disk.snapshot().orElseThrow(() -> new IOException("the snapshot can't be read"));
        lookUpVoters(snapshot, contacts);
        return new Promises(
                new Admission(
                        snapshot.voters().now().stream().map(contacts::peer).toList(), snapshot),
                Math.max(pledge.term(), log.position().term()),
                log.position().index());
    }

    private static void lookUpVoters(Image image, Contacts contacts) {
        Membership members = Membership.of(image.map());
        if (members != null) {
            contacts.lookUp(image.voters().all(), members);
        }
    }
}
