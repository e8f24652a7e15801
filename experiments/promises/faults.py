"""Draws faults, holds them for a while, ends them, and waits until the cluster is well."""
import glob, json, os, random, shutil, signal
from net import CLIENT, log, sh
from wire import *
KINDS = ('cutoff deaf mute nopointer nostore noserve link split loss slow stutter pause pause kill kill kill reboot empty empty old old term outage '
         'surge surge surge zonecut clientcut longcut killall').split()
PROCESS = ('pause', 'stutter', 'kill', 'reboot', 'empty', 'old', 'term')
LEASE = 20

class Faults:
    def __init__(s, seed, kinds): s.R, s.C, s.old, s.kinds, s.deck = random.Random(seed), W.C, {}, kinds, []; s.N = list(s.C.nodes); s.serving = s.C.having('serve')
    def others(s, *x): return [n for n in s.N if n not in x]
    def draw(s):
        s.deck = s.deck or s.R.sample(s.kinds, len(s.kinds))
        return s.deck.pop()
    def forget_memory(s, n):
        for link in glob.glob('/dev/shm/almanac-*/*/folder'):
            if os.path.realpath(link) == os.path.realpath(s.C.folder(n)): shutil.rmtree(os.path.dirname(link))
    def copy_disk(s, n):
        s.old[n] = s.C.dir + '/old-' + n; shutil.rmtree(s.old[n], ignore_errors=True); sh('cp', '-a', '--sparse=always', s.C.folder(n), s.old[n])
    def isolate(s, side, undo):
        s.C.cut(side, s.others(*side)); t0 = now(); undo.insert(0, lambda: rec('isolated', nodes=side, t0=t0, t1=s.healed))

    def inflict(s, kind, n, undo):
        C, R = s.C, s.R; ports = lambda i, *ks: 'tcp dport { ' + ','.join(str(C.nodes[i][k]) for k in ks if k in C.nodes[i]) + ' }'
        if kind in ('cutoff', 'longcut'): s.isolate([n], undo)
        elif kind == 'zonecut': s.isolate(C.remote, undo)
        elif kind == 'clientcut': C.cut([CLIENT], s.N); CLIENT_CUT.value = t0 = now(); undo.append(lambda: rec('clientcut', t0=t0, t1=s.healed))
        elif kind == 'surge': SURGE.value = now() + 7
        elif kind == 'deaf': C.drop(n, s.N)
        elif kind == 'mute': [C.drop(o, [n]) for o in s.others(n)]
        elif kind == 'nopointer': [C.drop(p, [n], ports(p, 'pointer_port', 'raft_port')) for p in C.having('pointer')]
        elif kind == 'nostore': [C.drop(p, [n], ports(p, 'store_port', 'bulk_port')) for p in C.having('store')]
        elif kind == 'noserve': C.cut([n], [x for x in s.serving if x != n])
        elif kind == 'link': o = R.choice(s.others(n)); C.cut([n], [o]); return o
        elif kind == 'split': side = [n] + R.sample(s.others(n), R.randint(1, len(s.N) // 2)); C.cut(side, s.others(*side)); return side
        elif kind == 'loss': C.drop(n, s.N, f'numgen random mod 100 lt {R.randint(5, 30)}')
        elif kind == 'slow': C.drop(n, s.N, 'limit rate over 2 mbytes/second')
        elif kind == 'killall':
            for x in s.N: C.kill(x); rec('start', n=x, t=now())
            undo.append(lambda: [C.start(x) for x in s.N])
        elif kind == 'stutter':
            on = [1]
            def go():
                while on: C.sig(n, signal.SIGSTOP); time.sleep(random.uniform(.1, .6)); C.sig(n, signal.SIGCONT); time.sleep(.06)
            th = threading.Thread(target=go); th.start(); undo.append(lambda: (on.clear(), th.join()))
        elif kind == 'pause': C.sig(n, signal.SIGSTOP); undo.append(lambda: C.sig(n, signal.SIGCONT))
        elif kind == 'term': C.sig(n, signal.SIGTERM); undo.append(lambda: (C.p[n].wait(), rec('start', n=n, t=now()), C.start(n)))
        else:
            C.kill(n); d = C.folder(n); rec('start', n=n, t=now()); said = ''
            if kind == 'reboot' or kind != 'kill' and R.random() < .5: s.forget_memory(n); said = 'rebooted'
            if kind == 'empty': shutil.rmtree(d); os.mkdir(d)
            if kind == 'old': shutil.rmtree(d); os.rename(s.old.pop(n), d)
            elif kind == 'kill' and len(s.old) < 2: s.copy_disk(n)
            if R.random() < .5: C.start(n); said += ' at once'
            else: undo.append(lambda: C.start(n))
            return said

    def round(s):
        "One or two faults together. Returns whether the cluster came back."
        C, R = s.C, s.R; undo, what, busy, disk, hold = [], [], set(), False, R.choice((2, 4, 7, 10)); leader = C.leader(); t0 = now()
        for _ in range(R.randint(1, 2)):
            k = s.draw(); w = R.choice('leader store commit build serve serve serve'.split()); n = leader if w == 'leader' and leader else R.choice(C.having(w) or s.N)
            if k == 'outage':    # the serving nodes lose a service, and one restarts meanwhile
                lost = R.choice(('nopointer', 'nostore')); [s.inflict(lost, x, undo) for x in (s.serving if R.random() < .5 else s.N)]
                what.append(('outage', lost, None)); time.sleep(R.choice((0, 1, 3))); k = R.choice(('kill', 'kill', 'reboot')); n = R.choice(s.serving)
            if k == 'old': k, n = ('old', R.choice(sorted(s.old))) if s.old else ('kill', n)
            if k == 'longcut': n = R.choice(s.serving); hold = LEASE + 8
            if k in ('zonecut', 'clientcut', 'surge'): hold = max(hold, {'zonecut': R.choice((9, LEASE + 6)), 'clientcut': 24, 'surge': 7}[k]); n = None
            if k == 'killall':
                if busy: s.deck.insert(0, k); continue
                busy |= set(s.N); n = None
            if k in PROCESS:
                stores = k in ('empty', 'old') and n in C.having('store')
                if n in busy or stores and disk: continue
                disk |= stores; busy.add(n)
            what.append((k, n, s.inflict(k, n, undo))); time.sleep(R.choice((0, .3, 2)))
        time.sleep(hold); s.healed = now(); CLIENT_CUT.value = 0; C.heal(); [u() for u in undo]; t1 = now(); ok = C.ready(180); dead = [n for n in s.N if C.p[n].poll() is not None]
        rec('fault', t0=t0, t1=t1, t2=now(), what=what, ok=ok and not dead); log(what, f'held {t1 - t0:.0f} s, ready after {now() - t1:.0f} s')
        if dead or not ok: log('NOT READY', dead); json.dump(C.status(), open(C.dir + '/stuck.json', 'w')); [C.sig(n, signal.SIGQUIT) for n in s.N if n not in dead]
        time.sleep(R.choice((0, 2, 5, 12)))
        return ok and not dead
