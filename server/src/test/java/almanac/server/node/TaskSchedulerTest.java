package almanac.server.node;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.port.Scheduler;
import almanac.engine.task.Permits;
import almanac.format.bytes.CorruptFileException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TaskSchedulerTest {
    @Test
    void favouredWorkAndItsTasksComputeWhileAllWorkersAreTaken() throws Exception {
        TaskScheduler scheduler = new TaskScheduler(1);
        CompletableFuture<Boolean> longWork = new CompletableFuture<>();
        CompletableFuture<Boolean> taking = scheduler.compute(longWork::join);

        CompletableFuture<Integer> favoured = scheduler.spawn(() -> scheduler.favouring(() ->
                scheduler.computed(() -> 1) + scheduler.await(scheduler.spawn(() -> scheduler.computed(() -> 2)))));

        assertThat(favoured.get(60, TimeUnit.SECONDS)).isEqualTo(3);
        longWork.complete(true);
        assertThat(taking.join()).isTrue();
    }

    @Test
    void bulkWorkAndItsTasksComputeOnBulkThreadsAndLaterWorkDoesNot() {
        TaskScheduler scheduler = new TaskScheduler(1);
        Supplier<String> worker =
                () -> scheduler.computed(() -> Thread.currentThread().getName());

        CompletableFuture<String> names = scheduler.spawn(
                () -> scheduler.asBulk(() -> scheduler.await(scheduler.spawn(worker))) + " " + worker.get());

        assertThat(names.join()).isEqualTo("compute-bulk-1 compute-1");
    }

    @Test
    void taskOfAPartitionHandsWorkOverAndLetsItsNeighboursRunMeanwhile() {
        TaskScheduler main = new TaskScheduler(1);
        main.addPartitions(2);
        Scheduler partition = main.partitions().getLast();

        CompletableFuture<Boolean> handedOver = partition.spawn(() -> !main.isCurrent()
                && main.call(() -> main.isCurrent() && !partition.isCurrent() && partition.call(partition::isCurrent))
                && partition.isCurrent());

        assertThat(handedOver.join()).isTrue();
    }

    @Test
    void tasksOfEachSchedulerRunOnAThreadOfItsOwn() {
        TaskScheduler main = new TaskScheduler(1);
        main.addPartitions(2);
        Scheduler partition = main.partitions().getLast();
        Supplier<String> thread = () -> Thread.currentThread().toString();

        assertThat(partition.spawn(thread).join()).endsWith("@commit-2");
        assertThat(partition.spawn(() -> main.call(thread)).join()).endsWith("@engine");
    }

    @Test
    void favouredWorkThatProvesLongJoinsTheRest() {
        TaskScheduler scheduler = new TaskScheduler(1);
        Thread worker = scheduler.compute(Thread::currentThread).join();

        Thread later = scheduler
                .spawn(() -> scheduler.favouring(() -> {
                    scheduler.await(scheduler.compute(
                            () -> scheduler.timer(600).thenApply(_ -> true).join()));
                    return scheduler.computed(Thread::currentThread);
                }))
                .join();

        assertThat(later).isEqualTo(worker);
    }

    @Test
    void mappedPageThatCannotBeReadIsDamage(@TempDir Path folder) throws IOException {
        TaskScheduler scheduler = new TaskScheduler(1);
        try (FileChannel file = FileChannel.open(Files.write(folder.resolve("file"), new byte[8192]), READ, WRITE);
                Arena arena = Arena.ofShared()) {
            MemorySegment mapped = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
            // The kernel sends the same signal as for a bad sector.
            file.truncate(0);

            assertThatThrownBy(scheduler.spawn(() -> scheduler.await(scheduler.compute(() -> {
                        byte[] bytes = mapped.toArray(ValueLayout.JAVA_BYTE);
                        // Compiled code gets the error only at its next call into the JVM.
                        LockSupport.parkNanos(1);
                        return bytes;
                    })))::join)
                    .hasCauseInstanceOf(CorruptFileException.class);
        }
    }

    @Test
    void taskThatReachesForAnotherSchedulersStateIsRefused() {
        TaskScheduler main = new TaskScheduler(1);
        main.addPartitions(1);
        Permits permits = new Permits(main, 1);

        assertThatThrownBy(main.partitions().getLast().spawn(() -> permits.with(() -> true))::join)
                .hasCauseInstanceOf(IllegalStateException.class);
    }
}
