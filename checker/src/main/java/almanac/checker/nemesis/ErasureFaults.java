package almanac.checker.nemesis;

import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.Erasures;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Kills or freezes nodes while a table is purged or a tenant is deleted. */
record ErasureFaults(Scene scene) {
    private static final int LONGEST_FREEZE_SECONDS = 40;

    void purge() throws IOException, InterruptedException {
        try (Erasures erasures = open()) {
            erasures.fill();
            CompletableFuture<Void> purged = start(erasures::purge);
            CompletableFuture<Void> edited = start(() -> erasures.editWhile(() -> !purged.isDone()));
            if (scene.random().nextInt(3) == 0) {
                leaveCopyBehind(purged);
            } else {
                disturb(Kind.PURGE, scene.pick(List.of(30, 200, 1000)));
            }
            purged.join();
            erasures.mergeErased();
            edited.join();
            erasures.checkPurged();
        }
    }

    void deleteTenant() throws IOException, InterruptedException {
        try (Erasures erasures = open()) {
            erasures.fill();
            String token = erasures.grant();
            CompletableFuture<Void> deleted = start(erasures::deleteTenant);
            disturb(Kind.DELETE_TENANT, scene.pick(List.of(10, 50)));
            deleted.join();
            erasures.checkDeleted(token);
        }
    }

    void awaitErased() {
        try (Erasures erasures = open()) {
            erasures.awaitErased();
        }
    }

    /** Freezes a serving node until the purge has its reply, so that its copy still has the erased rows then. */
    private void leaveCopyBehind(CompletableFuture<Void> purged) throws IOException, InterruptedException {
        Node node = scene.oneOf("serve");
        long start = scene.nowMicros();
        System.out.println("  During all of " + Kind.PURGE.label() + ":");
        scene.local().signal(node, "STOP");
        try {
            purged.thenApply(_ -> true)
                    .completeOnTimeout(false, LONGEST_FREEZE_SECONDS, TimeUnit.SECONDS)
                    .join();
        } finally {
            scene.local().signal(node, "CONT");
        }
        scene.note(Kind.LONG_PAUSE.label(), List.of(node), start);
    }

    private void disturb(Kind kind, int mostMillis) throws IOException, InterruptedException {
        scene.sleep(0, mostMillis);
        // A request goes to one node of a role, so only the loss of all is sure to meet it.
        Node node = scene.oneOf("build", "build", "commit", "serve", "store", "pointer");
        String role = node.roles().getFirst();
        Kind fault = scene.pick(List.of(Kind.KILL, Kind.KILL, Kind.PAUSE));
        boolean all = fault == Kind.KILL && (role.equals("build") || role.equals("commit"));
        System.out.println("  During " + kind.label() + ":");
        new Faults(scene).make(fault, all ? scene.local().cluster().withRole(role) : List.of(node));
    }

    private Erasures open() {
        return new Erasures(
                scene.local().cluster(), scene.recorder(), scene.random().nextLong());
    }

    private static CompletableFuture<Void> start(Runnable work) {
        return CompletableFuture.runAsync(work, Thread::startVirtualThread);
    }
}
