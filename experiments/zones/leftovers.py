"""leftovers.py FOLDER. Three remote nodes with one copy of each shard. A reboot and a cold start of home in a cut, a dead neighbour, and what purges leave."""
from common import *
os.environ['ALMANAC_JAVA_OPTIONS'] = '-Xmx700m -XX:+UseSerialGC -XX:TieredStopAtLevel=1'
r, H, F = Rig(sys.argv[1]), 'lh', 'lf'
def write(method, path, body=None):
    code, reply = r.call(core, method, T + path, body, 60, headers={'Almanac-Confirm': path.split('/')[0]}); assert code == 200, (path, reply)
def holding(nodes): return [f.split('cluster/')[1] for f in sh('sh', '-c', f'grep -rlaF SECRET {" ".join(r.nodes[n]["folder"] for n in nodes)} || true').split()]
def erased(nodes):
    start = time.time()
    while holding(nodes) and time.time() < start + 75: time.sleep(1)
    log('after', round(time.time() - start), 's, files with purged rows:', holding(nodes))
def show(title, nodes):
    log(title)
    for node in nodes:
        replies = [r.call(node, 'POST', T + t + '/lookup', {'keys': [f'k{i}' for i in range(40)]}, 4)[1] for t in ('tiny', 'big', 'late')]
        print('   ', node, [x['error']['code'] if 'error' in x else (x['version'], x['stale'], x['copy'], sum(map(bool, x['rows'])), 'SECRET' in str(x)) for x in replies], flush=True)
def file(secret): return subprocess.run([HERE + '/gen', '2000000', '1'], capture_output=True).stdout.replace(b'\nk7,', b'\nk7,' + secret).replace(b'\nk8,', b'\nk8,' + secret).replace(b'\nk9,', b'\nk9,' + secret)
try:
    r.network([H, F], {(H, F): 80})
    r.cluster([(H, 'pointer,store,commit,build,serve@home')] + [(F, 'serve@far')] * 3, remote_zones='far', default_copies=1, remote_copies=1, default_shards=4)
    assert r.ready(); core, far = r.having('commit')[0], r.having('serve', F)
    r.call(core, 'PUT', '/v1/tenants/acme', {})
    write('POST', 'tiny/replace', b'id,value\nk1,a\nk7,SECRET\n'); write('POST', 'big/replace', file(b'SECRET')); time.sleep(5); show('at first', far)
    r.link(H, F, mbit=2); write('POST', 'late/replace', file(b'')); time.sleep(1); r.cut(F); r.link(H, F, mbit=200); time.sleep(6)
    show('cut while a new table crosses', far); log(holding(far))
    for path in 'tiny/rows/k7', 'big/rows/k7', 'big/rows/k8', 'big/rows/k9': write('DELETE', path)
    write('POST', 'tiny/purge', {}); write('POST', 'big/purge', {})
    for n in core, far[0]: r.reboot(n); r.start(n)
    r.kill(far[2]); assert r.ready([core]); show('home and one node rebooted, and one is dead', far[:2])
    r.heal(F); r.ready(far[:2], 40); time.sleep(6); show('healed', far[:2]); erased(far[:2]); verdict(r, core)
    r.start(far[2]); r.ready(far, 40); time.sleep(5); show('all back', far); erased(far); verdict(r, core)
finally: r.down()
