/*
 * Three Raft voters that crash, move between two hosts, and come back with any earlier log. Each host keeps a mark, the pledge, for
 * each voter, which no rollback touches. No committed entry may be lost, and no term may be led twice.
 *
 * A log is a number with one hexadecimal digit for each entry, the last one lowest. The digit is 4 * term + kind, where
 * kind 0 is a swap, and kind n + 1 begins a new run of voter n. Each -DWITHOUT_ switch drops one rule.
 *
 * A run here is a whole series of the program's. Runs within one tell apart only the copies of a mark, which the model never makes.
 */
#ifndef CRASHES
#define CRASHES 2
#endif
#define TERMS 3
#ifndef ENTRIES
#define ENTRIES 3
#endif
#define DOWN 0
#define HOLDING 1
#define RUNNING 2

#define size(l) ((l) > 4095 -> 4 : ((l) > 255 -> 3 : ((l) > 15 -> 2 : ((l) > 0 -> 1 : 0))))
#define lastTerm(l) (((l) & 15) >> 2)
#define reach(l) (8 * lastTerm(l) + size(l))
#define begins(p, l) (size(p) <= size(l) && ((l) >> (4 * (size(l) - size(p)))) == (p))
#define isRun(l, at, n) ((((l) >> (at)) & 3) == (n) + 1)
#define runOf(l, n) (isRun(l, 0, n) + isRun(l, 4, n) + isRun(l, 8, n) + isRun(l, 12, n))
#define here(n) (2 * (n) + host[n])
#define third(a, b) (3 - (a) - (b))

byte phase[3] = RUNNING, term[3], host[3];
bool leads[3], led[TERMS + 1];
int log[3];
int overwritten[3]; /* The log before its last truncation, which an old disk may still have. */
byte acked[3];      /* For a leader: how many of its entries some follower has acknowledged. */
bool marked[6];
byte markRun[6], markTerm[6], markReach[6];
int committed;
byte crashes;

inline raise(n, l) {
    markReach[here(n)] = (reach(l) > markReach[here(n)] -> reach(l) : markReach[here(n)])
}

inline enter(n, t) {
    leads[n] = leads[n] && term[n] == t;
    acked[n] = (leads[n] -> acked[n] : 0);
    term[n] = t;
#ifndef WITHOUT_TERM
    markTerm[here(n)] = t
#endif
}

inline replicate(l, f) {
    enter(f, term[l]);
    overwritten[f] = (begins(log[f], log[l]) -> overwritten[f] : log[f]);
    log[f] = log[l];
#ifndef WITHOUT_ACKS
    raise(f, log[f]);
#endif
    acked[l] = size(log[l])
}

inline commit(l) {
    entries = log[l] >> (4 * (size(log[l]) - acked[l]));
    assert(begins(committed, entries) || begins(entries, committed));
    committed = (size(entries) > size(committed) -> entries : committed);
#ifndef WITHOUT_COMMITS
    raise(l, entries);
#endif
    acked[l] = 0;
    entries = 0
}

/* a appends an entry of that kind, commits it with the third voter, and b installs that log. */
inline admit(a, b, kind) {
    log[a] = 16 * log[a] + 4 * term[a] + kind;
    replicate(a, third(a, b));
    commit(a);
    overwritten[b] = (begins(log[b], log[a]) -> overwritten[b] : log[b]);
    log[b] = log[a]
}

inline begin(a, b) {
    phase[b] = RUNNING;
    marked[here(b)] = true;
    markRun[here(b)] = runOf(log[b], b);
    markReach[here(b)] = reach(log[b]);
    enter(b, term[a])
}

#define mayAdmit(a, b) (leads[a] && phase[b] != RUNNING && size(log[a]) < ENTRIES && phase[third(a, b)] == RUNNING && term[third(a, b)] <= term[a])
#ifdef WITHOUT_SERIES
#define claims(a, b) marked[here(b)]
#else
#define claims(a, b) (marked[here(b)] && markRun[here(b)] == runOf(log[a], b))
#endif
#define follows(l, f) (leads[l] && phase[f] == RUNNING && term[f] <= term[l] && lastTerm(log[l]) == term[l])
#ifdef WITHOUT_RUNS
#define endorses(a, b) true
#else
#define endorses(a, b) (runOf(log[a], b) <= markRun[here(b)])
#endif

/* The steps of voter a with voter b. */
proctype Pair(byte a; byte b) {
    int entries;
end: do
    :: d_step { /* a is elected with b's vote. */
        phase[a] == RUNNING && phase[b] == RUNNING && term[a] < TERMS && term[b] <= term[a] && reach(log[a]) >= reach(log[b]) ->
        enter(b, term[a] + 1);
        enter(a, term[b]);
        assert(!led[term[a]] && begins(committed, log[a]));
        led[term[a]] = true;
        leads[a] = true
    }
    :: d_step { phase[a] == RUNNING && phase[b] == RUNNING && term[a] > term[b] -> enter(b, term[a]) }
    :: d_step { follows(a, b) && log[a] != log[b] -> replicate(a, b) }
    :: d_step { /* b asks to join, and the entry goes no further for now. */
        leads[a] && phase[b] != RUNNING && size(log[a]) < ENTRIES -> log[a] = 16 * log[a] + 4 * term[a] + b + 1
    }
    :: d_step { /* b joins by a barrier, which the two others commit. */
        mayAdmit(a, b) -> admit(a, b, b + 1); begin(a, b)
    }
    :: d_step { /* The same by the holder of the latest mark, which stays in its run. */
        mayAdmit(a, b) && claims(a, b) -> admit(a, b, 0); begin(a, b)
    }
    :: d_step { /* It gets no further than its disk, and keeps its mark. */
        mayAdmit(a, b) && claims(a, b) -> admit(a, b, 0); phase[b] = DOWN
    }
    :: d_step { /* a resumes on the word of b, which runs or holds a pledge too. */
        phase[a] == HOLDING && phase[b] != DOWN && endorses(b, a) && endorses(a, b) ->
        phase[a] = RUNNING;
        term[a] = (markTerm[here(a)] > lastTerm(log[a]) -> markTerm[here(a)] : lastTerm(log[a]))
    }
    od
}

proctype Voter(byte n) {
    int entries;
end: do
    :: d_step { leads[n] && size(log[n]) < ENTRIES -> log[n] = 16 * log[n] + 4 * term[n] }
    :: d_step { leads[n] && acked[n] > 0 -> commit(n) }
    :: d_step {
        phase[n] != DOWN && crashes < CRASHES ->
        crashes++; phase[n] = DOWN; leads[n] = false; acked[n] = 0; term[n] = 0
    }
    :: d_step { phase[n] == DOWN && log[n] > 0 -> log[n] = log[n] >> 4 }
    :: d_step { phase[n] == DOWN && overwritten[n] > 0 -> log[n] = overwritten[n]; overwritten[n] = 0 }
    :: d_step { phase[n] == DOWN -> host[n] = 1 - host[n] }
    :: d_step { phase[n] == DOWN && marked[here(n)] && reach(log[n]) >= markReach[here(n)] -> phase[n] = HOLDING }
    od
}

init {
    atomic {
        marked[0] = true; marked[2] = true; marked[4] = true;
        run Voter(0); run Voter(1); run Voter(2);
        run Pair(0, 1); run Pair(0, 2); run Pair(1, 0); run Pair(1, 2); run Pair(2, 0); run Pair(2, 1)
    }
}
