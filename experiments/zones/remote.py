"""remote.py FOLDER old|new. Two copies at home and two 80 ms and 200 Mbit/s away, under load. `old` has no remote zones, and four copies."""
from common import *
r, new, H, F, ROWS = Rig(sys.argv[1]), sys.argv[2] == 'new', 'zhome', 'zfar', 4000000
try:
    r.network([H, F], {(H, F): 80})
    r.cluster([(H, 'pointer,store,commit,build@home')] + [(H, 'serve@home')] * 2 + [(F, 'serve@far')] * 2,
              **(dict(remote_zones='far', default_copies=2) if new else dict(default_copies=4)))
    assert r.ready(); core, serving = r.having('commit')[0], r.having('serve')
    r.call(core, 'PUT', '/v1/tenants/acme', {})
    for t in ['hot', 'big'] + SMALL: r.replace(t, 20000, core)
    loads = [r.load(H, 200, writers=[core], readers=r.having('serve', H), edits=[[['hot'], 100], [SMALL, 50]], reads=[['hot', ['hot'], 20000, 50, 1]]),
             r.load(F, 200, writers=r.having('serve', F), readers=r.having('serve', F), edits=[[['hot'], 3]], follow=1,
                    reads=[['hot', ['hot'], 20000, 300, 1], ['small', SMALL, 20000, 30, 5], ['big', ['big'], 20000, 20, 5]])]
    time.sleep(25); t = time.time(); before = r.carried(); time.sleep(15); log('steady, MB crossed in 15 s:', r.by_link(r.carried() - before)); time.sleep(1)
    figures(r, 'steady', t, t + 15); crossings(r, t, t + 15)
    for n in range(3): x = replace(r, 'replace', 'big', ROWS, core, live_on=serving)
    figures(r, 'in the last replace', x['start'], x['end'], only=['edit', 'hot'])
    verdict(r, core)
    t = time.time(); r.cut(F); time.sleep(15); verdict(r, core); r.heal(F); before = r.carried(); time.sleep(12); log('after the cut, MB crossed:', r.by_link(r.carried() - before))
    figures(r, 'in the cut', t, t + 15, only=['hot', 'small', 'big']); crossings(r, t, t + 27)
    stop(loads); check(r, core)
finally: r.down()
