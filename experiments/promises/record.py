#!/usr/bin/env python3
"""Makes a cluster, and records what its clients send and get while it meets faults."""
import argparse, json, os, shutil
from net import *
inside()
import faults, readers, writers
from shape import *
from wire import *
ap = argparse.ArgumentParser(description=__doc__)
ap.add_argument('checkout'); ap.add_argument('port', type=int); ap.add_argument('folder'); ap.add_argument('--seed', type=int, default=1); ap.add_argument('--secs', type=int, default=720)
ap.add_argument('--set', action='append', default=[], help='a setting of the cluster'); ap.add_argument('--kinds', default=','.join(faults.KINDS), help='the faults, or none')
ap.add_argument('--pace', type=float, default=1, help='stretches the pauses of all but the largest uploads, which leaves those more of the cores')
ap.add_argument('--without', default='', help='parts to leave out: stories, bulk, java, tools')
A = ap.parse_args(); PARTS = [__import__(m) for m in ('stories', 'bulk', 'java', 'tools') if m not in A.without.split(',')]
ROLES = [f'pointer,store@{z}' for z in 'abc'] + [f'commit,build@{z}' for z in 'ab'] + [f'serve@{z}' for z in ('a', 'b', 'c', 'far', 'far')]
SETTINGS = ['remote_zones=far', 'default_shards=4', 'default_copies=2', f'token_lease_seconds={faults.LEASE}', 'stop_notice_seconds=2', 'delete_mib_per_second=0', 'archive_classes_seconds=0', 'history_seconds=120', 'undo_seconds=600']
C = W.C = Cluster(os.path.abspath(A.checkout) + '/bin/almanac', os.path.abspath(A.folder), ROLES, {x.split('=')[0]: x for x in SETTINGS + A.set}.values(), A.port)
SERVING = C.having('serve'); MADE = mp.Value('q', 0); TS = list(TABLES); LARGE = [t for t in TS if t not in SMALL]

def clients(name, loops, makes=(), last=None):
    begin_process(name)
    for t in makes:
        writers.create(t)
        with MADE.get_lock(): MADE.value += 1
    while MADE.value < len(TS): time.sleep(.2)
    together((loop, x[0] * (1 if name in ('up-wide', 'up-long', 'flood') else A.pace), *x[1:]) for x in loops)
    for op, rq in random.sample(writers.DONE, min(100, len(writers.DONE))): attempt(op, *rq)
    last and last(); os._exit(0)
def uploads(ts):
    return [x for t in ts for x in [(TABLES[t].file_pause, writers.uploader, t)] + [(2 * TABLES[t].merge_pause, writers.merger, t)] * 2
            + [(50 if t == 't/wide' else 3 * TABLES[t].file_pause, writers.change_columns, t)] * TABLES[t].columns + [(30, writers.replace, t)] * (t == 't/tiny')]
def rest_of_feed():
    while not os.path.exists(C.dir + '/quiet') and not late(): [readers.feed(t) for t in TS]; time.sleep(.5)
    for t in TS:
        while readers.feed(t) and not late(): pass
def beat(): t0 = now(); time.sleep(.05); now() - t0 > .5 and rec('stall', t0=t0, t1=now())
def read_back(t):
    v = readers.get('head', t).get('version', 0); any(readers.export(t, via='final') for _ in range(3)); readers.get('inspect', t, '/inspect')
    for n in SERVING: readers.look(n, t, [*range(min(2000, TABLES[t].size)), *editable(t)], v)
def read_floods():
    for t in 'flood/a', 'flood/b', 'v/flood':
        st, d, _ = C.r(SERVING[0], 'GET', T(t) + '/export', t=60); rows = [x.split(',') for x in d['raw'].decode().split('\n')[1:-1]]; rec('flooded', t=t, rows=dict(rows))
FLOOD_AFTER = collections.Counter()
def flood_feed(t):
    st, d, _ = C.r(pick(), 'GET', T(t) + f'/changes?after={FLOOD_AFTER[t]}&limit=10000', t=10)
    if st == 200: rec('flood_feed', t=t, ch=[(c['version'], c['key']) for c in d['changes'] if c['op'] == 'put']); FLOOD_AFTER[t] = d['version']

ps = []
try:
    assert C.ready(200), 'the cluster did not start'; begin_process('main'); first = C.having('commit')[0]
    for n in C.remote: subprocess.run(['ip', 'netns', 'exec', 'record-' + n, 'tc', 'qdisc', 'add', 'dev', 'eth0', 'root', 'netem', 'delay', '15ms', 'limit', '100000'], capture_output=True)
    for m, p, b in [('PUT', '/v1/tenants/' + x, None) for x in ('t', 'u', 'v', 'flood')] + [('PATCH', '/v1/tenants/' + x, {'edits_per_second': n}) for x, n in (('flood', 40), ('u', 4))] + [('PUT', T(t), {'key': 'k', 'columns': ['k', 'v']}) for t in ('flood/a', 'flood/b', 'v/flood')]:
        while C.r(first, m, p, b)[0] != 200: time.sleep(.5)
    rec('meta', commit=sh('git', '-C', A.checkout, 'rev-parse', '--short', 'HEAD').strip(), seed=A.seed, without=A.without, serving=SERVING, remote=C.remote, nodes=list(C.nodes), lease=faults.LEASE)
    plan = [('up-' + ts[0][2:], uploads(ts), ts) for ts in (['t/wide'], ['t/long'], TS[2:])] + [
        ('edits', [(2 * TABLES[t].edit_pause, writers.edit, t) for t in LARGE for _ in range(3)] + [(.4, writers.many_edits)] * 3),
        ('flood', [(.1, writers.flood)] * 24 + [(0, writers.flood_lookups)] * 6 + [(3, flood_feed, t) for t in ('flood/a', 'flood/b', 'v/flood')]),
        ('http', [(.25, readers.over_http, n, m) for n in SERVING for m in (0, 1)] + [(.5, readers.over_http, None, m) for m in (0, 1, 2, 3)] + [(0, beat)]),
        ('resp', [(.25, readers.over_resp, n, m) for n in SERVING for m in (0, 0, 1)] + [(1, readers.over_resp, n, 2) for n in SERVING[::3]]),
        ('scan', [(3, lambda: readers.export(t := ch(TS), ch((None, readers.token(t, 3))))), (15, lambda: readers.get('inspect', ch(TS), '/inspect'))] + [(2, readers.mirror, t) for t in ('t/tiny', 'u/zero', 't/mid')]),
        ('follow', [(.2, readers.follow, ts) for ts in (SMALL, ['t/tiny', 'u/zero'], ['u/purged', 't/mid'])])] + [p for m in PARTS for p in m.plan()] + [
        ('feed', [(1 if t in LARGE else 3, readers.feed, t) for t in TS] + [(.5, lambda: readers.get('head', ch(TS)))], (), rest_of_feed)]
    ps = [mp.get_context('fork').Process(target=clients, args=p) for p in plan]; [p.start() for p in ps]
    while MADE.value < len(TS): time.sleep(.3)
    log('under load'); time.sleep(10); end = now() + A.secs; F = faults.Faults(A.seed, A.kinds.split(','))
    while now() < end and not os.path.exists(C.dir + '/stop') and (time.sleep(1) or True if A.kinds == 'none' else F.round()): pass
    STOP.value = now(); [p.join(130) for p in ps[:-1]]; log('reading back')
    together([(read_back, t) for t in TS] + [(read_floods,)]); open(C.dir + '/quiet', 'w'); ps[-1].join(30)
    s = C.status(); log(s.get('verdict'), s.get('reasons')); C.stop()
    for m in PARTS: getattr(m, 'afterwards', lambda: 0)()
    rec('end', t=now())
finally:
    STOP.value = STOP.value or now(); [p.kill() for p in ps]; C.stop()
    for d in [C.folder(n) for n in C.nodes] + [C.dir + '/old-' + n for n in C.nodes]:
        if not os.environ.get('KEEP_DISKS'): shutil.rmtree(d, ignore_errors=True)
log('stopped')
