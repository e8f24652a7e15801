"""three.py FOLDER. Three zones 10 ms and 1 Gbit/s apart, each with a store node and a serving node. One has a second."""
from common import *
r, R, ROWS = Rig(sys.argv[1]), ['za', 'zb', 'zc'], 4000000
try:
    r.network(R, {(a, b): 10 for a in R for b in R if a < b}, mbit=1000)
    r.cluster([(g, f'pointer,store{",commit,build" if g == R[0] else ""}@{g}') for g in R] + [(g, f'serve@{g}') for g in R + R[1:2]])
    assert r.ready(); core, serving = r.having('commit')[0], r.having('serve')
    r.call(core, 'PUT', '/v1/tenants/acme', {})
    for t in ['hot', 'big', 'shard'] + SMALL: r.replace(t, 20000, core)
    settle(r, 'shard', core, shards=8)
    loads = [r.load(g, 200, writers=r.having('serve', g), readers=r.having('serve', g), edits=[[['hot'], 5], [SMALL, 3]],
                    reads=[['hot', ['hot'], 20000, 20, 1], ['small', SMALL, 20000, 10, 5]]) for g in R]
    time.sleep(5); t = time.time(); time.sleep(11); figures(r, 'steady', t, t + 10, only=['hot', 'edit']); crossings(r, t, t + 10)
    for table in ['big'] * 3 + ['shard'] * 2:
        x = replace(r, table, table, ROWS, core, live_on=serving); print('  ', {f'{a}>{b}': round(n / 1e6) for (a, b), n in x['crossed'].most_common() if n > 3e6})
    stop(loads); check(r, core)
finally: r.down()
