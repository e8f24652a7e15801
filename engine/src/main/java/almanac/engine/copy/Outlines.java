package almanac.engine.copy;

import almanac.engine.port.MappedFiles;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.Residence;
import almanac.engine.task.Tasks;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.Layer;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.Outline;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps an {@link Outline} of each keyed data file that is on the disk, the busiest for their size first. Their room comes out of what
 * {@link HotFiles} leaves to the system's cache, so they displace no busy table. Tasks only.
 */
final class Outlines {
    /** They get one part in so many of the memory that can be held, which covers files of nine times that. */
    private static final int ROOM_PARTS = 16;

    /** The last part in so many of it takes no new ones, since the room changes a little all the time. */
    private static final int SLACK_PARTS = 8;

    /** The index of a smaller file is in one page, which a lookup reads once for all its keys. */
    private static final int LEAST_FILE_BYTES = 32 << 10;

    /** Of indexes. Lookups share the disk. */
    private static final long READ_BYTES_A_ROUND = 32 << 20;

    /** An idle table counts as looked up once a day. */
    private static final double LEAST_RATE = 1.0 / 86_400;

    private record Claim(KeyedFile file, Residence own, double worth) {}

    private record Plan(List<Claim> coming, Set<Residence> going) {}

    private final Scheduler scheduler;
    private final MappedFiles disk;
    private final Collection<Copy> copies;

    /** With those whose index couldn't be read, which aren't tried again. */
    private final Set<Residence> outlined = new LinkedHashSet<>();

    Outlines(Scheduler scheduler, MappedFiles disk, Collection<Copy> copies) {
        this.scheduler = scheduler;
        this.disk = disk;
        this.copies = copies;
    }

    void start() {
        Tasks.repeat(scheduler, "outline the files on the disk", Heat.ROUND_MILLIS, () -> {
            if (disk.memory().isScarce() || !outlined.isEmpty()) {
                follow(scheduler.computed(this::plan));
            }
        });
    }

    private void follow(Plan plan) {
        for (Residence own : plan.going()) {
            outlined.remove(own);
            own.letGoOfOutline();
        }
        if (!plan.coming().isEmpty()) {
            plan.coming().forEach(claim -> outlined.add(claim.own()));
            scheduler.await(disk.waits().readElsewhere(true, () -> {
                plan.coming().forEach(Outlines::make);
                return true;
            }));
        }
    }

    private static void make(Claim claim) {
        try {
            claim.own().holdOutline(claim.file());
        } catch (IllegalStateException | InternalError _) {
            // The file has been released, or has a bad sector, which is for the lookup that meets it to report.
        }
    }

    /** On another thread, since it goes over all copies. */
    private Plan plan() {
        Plan plan = new Plan(new ArrayList<>(), new LinkedHashSet<>(outlined));
        long room = disk.memory().holdableBytes() / ROOM_PARTS;
        long slack = room / SLACK_PARTS;
        long readBytes = 0;
        for (Claim claim : claims()) {
            room -= Outline.bytesFor(claim.file().layout());
            if (room >= 0 && !plan.going().remove(claim.own()) && room >= slack && readBytes < READ_BYTES_A_ROUND) {
                plan.coming().add(claim);
                readBytes += claim.file().layout().recordsOffset();
            }
        }
        return plan;
    }

    private List<Claim> claims() {
        List<Claim> claims = new ArrayList<>();
        for (Copy copy : copies) {
            CopyState.Loaded loaded = copy.loaded();
            if (loaded != null && loaded.isOnDisk(true)) {
                loaded.view().layers().stream()
                        .filter(layer -> layer.kind() == Layer.Kind.BASE)
                        .forEach(base -> claim(base, Math.max(LEAST_RATE, copy.heat.rate()), claims));
            }
        }
        claims.sort(Comparator.comparingDouble(Claim::worth).reversed());
        return claims;
    }

    private static void claim(OpenLayer base, double rate, List<Claim> claims) {
        for (KeyedFile file : base.files()) {
            if (file.pages() instanceof Residence own && own.isOnDisk() && own.bytes() >= LEAST_FILE_BYTES) {
                int advantage = own.outline() == null ? 1 : HotFiles.HELD_ADVANTAGE;
                claims.add(new Claim(file, own, advantage * rate / (own.bytes() * base.files().length)));
            }
        }
    }
}
