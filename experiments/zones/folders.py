"""folders.py FOLDER. A remote node runs from a second folder of its machine, and returns to the first within a minute, in a cut."""
from common import *
os.environ['ALMANAC_JAVA_OPTIONS'] = '-Xmx700m -XX:+UseSerialGC -XX:TieredStopAtLevel=1'
r, H, F = Rig(sys.argv[1]), 'fh', 'ff'
def show(title): log(title, 'Ready:', r.ready([far], 20), r.call(far, 'GET', T + 't/row?key=k7'), r.call(far, 'GET', T + 'none/row?key=k7'))
try:
    r.network([H, F], {(H, F): 20})
    r.cluster([(H, 'pointer,store,commit,build,serve@home'), (F, 'serve@far')], remote_zones='far', default_copies=1)
    assert r.ready(); core, far = r.having('commit')[0], r.having('serve', F)[0]; first = r.nodes[far]['command']
    os.mkdir(r.dir + '/second'); sh('sh', '-c', f'find {r.dir}/cluster -maxdepth 1 -type f -exec cp -p {{}} {r.dir}/second \\;')
    second = r.on(r.nodes[far]['space'], r.al, 'node', '--cluster', r.dir + '/second/cluster.json', '--id', far, '--print-command').splitlines()[0]
    r.call(core, 'PUT', '/v1/tenants/acme', {}); r.replace('t', 20000, core, live_on=[far])
    r.cut(F); time.sleep(4); show('In a cut.'); r.kill(far); r.heal(F)
    r.call(core, 'PUT', T + 't/rows/k7', {'value': 'newer'})
    r.nodes[far]['command'] = second; r.start(far); show('From the second folder.'); r.kill(far); r.cut(F)
    r.nodes[far]['command'] = first; r.start(far); show('From the first, in another cut.')
finally: r.down()
