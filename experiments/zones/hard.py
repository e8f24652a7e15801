"""hard.py FOLDER SHARDS. Three remote nodes with two copies of each shard, under load: a cut in a replace, restarts, a purge, a drop and a
revocation in that cut, and then a full disk."""
from common import *
r, H, F, ROWS = Rig(sys.argv[1]), 'zh2', 'zf2', 4000000
def row(node, table, key, **k): code, reply = r.call(node, 'GET', f'{T}{table}/row?key={key}', **k); return code, reply.get('version'), reply.get('stale'), reply.get('error', {}).get('code')
def caught_up(version):
    start = time.time()
    while time.time() < start + 60 and not all(r.call(n, 'GET', T + f'big/row?key=k1&min_version={version}')[0] == 200 for n in far): pass
    return round(time.time() - start, 1)
mounts = []
try:
    r.network([H, F], {(H, F): 80})
    r.cluster([(H, 'pointer,store,commit,build@home')] + [(H, 'serve@home')] * 2 + [(F, 'serve@far')] * 3, remote_zones='far', default_copies=2)
    assert r.ready(); core, far = r.having('commit')[0], r.having('serve', F)
    r.call(core, 'PUT', '/v1/tenants/acme', {})
    for t in ['hot', 'big', 'purged', 'dropped']: r.replace(t, 20000, core)
    settle(r, 'big', core, shards=int(sys.argv[2]))
    token = r.call(core, 'POST', '/v1/tenants/acme/tokens', {'access': 'read'})[1]; bearer = {'Authorization': 'Bearer ' + token['token']}
    loads = [r.load(H, 400, writers=[core], readers=r.having('serve', H), edits=[[['hot'], 50], [['big'], 10]], reads=[['hot', ['hot'], 20000, 20, 1]]),
             r.load(F, 400, readers=far, reads=[['hot', ['hot'], 20000, 60, 1], ['big', ['big'], ROWS, 40, 10]])]
    t = time.time()
    for n in range(2): replace(r, 'replace', 'big', ROWS, core, live_on=far)
    crossings(r, t, time.time())

    log('a cut in a replace'); t, before = time.time(), r.carried()
    with ThreadPoolExecutor(1) as pool:
        upload = pool.submit(r.replace, 'big', ROWS, core)
        while r.by_link(r.carried() - before).get(H + '>' + F, 0) < 50: time.sleep(.05)
        r.cut(F); log('home saved it in', upload.result()['saved_s'], 's. MB crossed:', r.by_link(r.carried() - before))
    version = r.call(core, 'GET', T + 'big')[1]['version']
    r.call(core, 'DELETE', T + 'purged/rows/k7'); log('purge', r.call(core, 'POST', T + 'purged/purge', {}, 30))
    log('drop', r.call(core, 'DELETE', T + 'dropped', headers={'Almanac-Confirm': 'dropped'}), 'revoke', r.call(core, 'DELETE', '/v1/tenants/acme/tokens/' + token['id']))
    time.sleep(8); crossings(r, t, time.time() - 2); verdict(r, core)
    log('in the cut:', row(far[0], 'purged', 'k7'), row(far[0], 'dropped', 'k7'), row(far[0], 'hot', 'k7', headers=bearer), row(far[0], 'none', 'k7'))
    for victims in (far[:1], far):
        start = time.time(); r.kill(*victims); r.start(*victims); log(victims, 'restart in the cut. Ready:', r.ready(victims, 30), round(time.time() - start, 1), 's')
        time.sleep(2); t = time.time(); time.sleep(6); crossings(r, t, time.time() - 2)
    log('placement in the cut:', r.call(far[0], 'GET', '/v1/placement')[0])
    before, t = r.carried(), time.time(); r.heal(F); log('caught up in', caught_up(version), 's'); time.sleep(3)
    log('MB crossed since the cut:', r.by_link(r.carried() - before)); crossings(r, t, time.time() - 2)
    log('afterwards:', [(row(n, 'purged', 'k7'), row(n, 'dropped', 'k7'), row(n, 'hot', 'k7', headers=bearer)) for n in far[:1]], [f for n in far for f in os.listdir(r.nodes[n]['folder'] + '/copies') if f.startswith('map')])

    log('full disks')
    for n in far:
        folder = r.nodes[n]['folder'] + '/copies'; r.kill(n); os.rename(folder, folder + '.old'); os.mkdir(folder)
        sh('mount', '-t', 'tmpfs', '-o', 'size=2g', 'tmpfs', folder); mounts.append(folder)
        sh('sh', '-c', f'mv {folder}.old/* {folder}/'); r.start(n); r.ready([n])
    time.sleep(12)
    for folder in mounts: sh('sh', '-c', f'rm -f {folder}/blank*; fallocate -l $(($(df -B1 --output=avail {folder} | tail -1) - 45000000)) {folder}/.ballast')
    t = time.time(); replace(r, 'replace', 'big', ROWS, core); version = r.call(core, 'GET', T + 'big')[1]['version']
    time.sleep(12); before = r.carried(); time.sleep(8); verdict(r, core); log('MB crossed in 8 s while full:', r.by_link(r.carried() - before), [row(n, 'big', 'k1') for n in far]); crossings(r, t, time.time() - 2)
    for folder in mounts: os.remove(folder + '/.ballast')
    log('with room, caught up in', caught_up(version), 's')
    stop(loads); check(r, core)
finally:
    r.kill(*r.st['pids'])
    for folder in mounts: sh('umount', folder)
    if os.environ.get('KEEP_LOGS'): sh('sh', '-c', f'cp {r.dir}/*.out {os.environ["KEEP_LOGS"]}')
    r.down()
