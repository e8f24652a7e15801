package almanac.server.pointer;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.server.config.NodeConfig;
import almanac.server.disk.Disk;
import almanac.server.disk.ProofFolder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionException;

/**
 * Carries a {@link Pledge} over a reboot. A member that stops moves it into another's memory, and keeps a receipt on its disk. The
 * keeper hands it to one process only, so a pledge is never in two places, and a receipt that comes back with an old disk gets nothing.
 */
final class Deposits {
    private static final byte[] NOTHING = {};

    private record Claim(String ticket, String process, byte[] pledge) {}

    private final String self;
    private final Path receipt;
    private final ProofFolder proofs;
    private final MemberCalls calls;
    private final String process = UUID.randomUUID().toString();

    /** The last of each member, whose answer may have been lost. */
    private final Map<String, Claim> claims = new HashMap<>();

    Deposits(String self, Path nodeFolder, ProofFolder proofs, MemberCalls calls) {
        this.self = self;
        this.receipt = nodeFolder.resolve("receipt");
        this.proofs = proofs;
        this.calls = calls;
    }

    /** For a member that will promise nothing more. Unless the keeper confirms, no receipt is made and the pledge stays here. Blocks. */
    @SuppressWarnings("ByteBufferBackingArray")
    void leaveWith(NodeConfig keeper) throws IOException {
        ByteBuffer pledge = proofs.read(Pledge.FILE).orElse(null);
        if (pledge == null) {
            return;
        }
        String ticket = UUID.randomUUID().toString();
        Path draft = Files.write(receipt.resolveSibling("receipt.new"), List.of(keeper.id(), ticket));
        Disk.sync(draft);
        byte[] deposit =
                new Encoder().text(self).text(ticket).bytes(pledge.array()).toBytes();
        calls.tell(keeper, Wire.KEEP, deposit, LeaderRoute.GIVE_UP_MILLIS).join();
        Pledge.withdraw(proofs);
        Files.move(draft, receipt, StandardCopyOption.ATOMIC_MOVE);
        Disk.sync(receipt.resolveSibling(""));
    }

    /** Fetches back what the last process left. Returns its keeper if that doesn't answer. Blocks. */
    Optional<String> reclaim(Contacts contacts) throws IOException {
        if (Files.notExists(receipt)) {
            return Optional.empty();
        }
        List<String> lines =
                new String(Files.readAllBytes(receipt), UTF_8).lines().toList();
        NodeConfig keeper = lines.size() == 2 ? contacts.find(lines.getFirst()).orElse(null) : null;
        if (keeper != null) {
            byte[] claim =
                    new Encoder().text(self).text(lines.getLast()).text(process).toBytes();
            try {
                byte[] pledge = calls.tell(keeper, Wire.RECLAIM, claim, MemberCalls.ANSWER_MILLIS)
                        .join();
                if (pledge.length > 0) {
                    proofs.begin(Pledge.FILE, pledge);
                }
            } catch (CompletionException _) {
                return Optional.of(keeper.id());
            }
        }
        giveUp();
        return Optional.empty();
    }

    void giveUp() throws IOException {
        if (Files.exists(receipt)) {
            Files.delete(receipt);
        }
    }

    /** Answers {@link Wire#KEEP}. Any thread. */
    synchronized void keep(byte[] request) throws IOException {
        proofs.begin(fileOf(new Decoder(request).text()), request);
        if (proofs.read(fileOf(new Decoder(request).text())).isEmpty()) {
            throw new IOException("it has no place for proofs");
        }
    }

    /** Answers {@link Wire#RECLAIM}. Any thread. */
    @SuppressWarnings("ByteBufferBackingArray")
    synchronized byte[] handBack(byte[] request) throws IOException {
        Decoder in = new Decoder(request);
        String member = in.text();
        String ticket = in.text();
        String claimant = in.text();
        Decoder kept = proofs.read(fileOf(member))
                .map(bytes -> new Decoder(bytes.array()))
                .orElse(null);
        if (kept != null && kept.text().equals(member) && kept.text().equals(ticket)) {
            proofs.drop(fileOf(member));
            claims.put(member, new Claim(ticket, claimant, kept.bytes()));
        }
        Claim last = claims.get(member);
        return last != null && last.ticket.equals(ticket) && last.process.equals(claimant) ? last.pledge : NOTHING;
    }

    private static String fileOf(String member) {
        return "kept-" + UUID.nameUUIDFromBytes(member.getBytes(UTF_8));
    }
}
