"""bucket.py FOLDER. Edits on SeaweedFS, behind a proxy that gives its calls a delay."""
from common import *
os.environ.update(AWS_ACCESS_KEY_ID='tester', AWS_SECRET_ACCESS_KEY='not-a-secret', AWS_EC2_METADATA_DISABLED='true')
r, D = Rig(sys.argv[1]), 'zdc'
def weather(**k): json.dump(k, open(r.dir + '/s3.json', 'w')); time.sleep(.6)
def counts():
    by = collections.Counter()
    for name, n in json.load(open(r.dir + '/s3-counts.json')).items(): by[name.split()[1]] += n
    return by
try:
    r.network([D, 'zspare'], {(D, 'zspare'): 1}); d = r.dir + '/weed'; os.makedirs(d)
    ports = 's3.port master.port volume.port filer.port s3.port.grpc master.port.grpc volume.port.grpc filer.port.grpc'.split()
    r.spawn('weed', D, 'weed', *f'server -s3 -dir={d} -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=256 -volume.max=32 -s3.port.iceberg=0 -filer.localSocket={d}/filer.sock -s3.localSocket={d}/s3.sock'.split(), *(f'-{p}={4300 + i}' for i, p in enumerate(ports)))
    weather(median=0, p99=0, errors=0, mbs=0)
    r.spawn('proxy', D, 'node', HERE + '/slow-s3.js', '10.77.1.254', 4400, 4300, r.dir)
    for _ in range(40):
        try: r.on(D, 'curl', '-sf', '--noproxy', '*', '--aws-sigv4', 'aws:amz:us-east-1:s3', '-u', 'tester:not-a-secret', '-H', 'x-amz-content-sha256: UNSIGNED-PAYLOAD', '-X', 'PUT', 'http://127.0.0.1:4300/almanac'); break
        except RuntimeError: time.sleep(1)
    r.cluster([(D, x) for x in ['pointer', 'commit', 'build', 'serve']], s3_endpoint='http://10.77.1.254:4400', s3_region='us-east-1', s3_bucket='almanac')
    assert r.ready(); builder, many = r.having('build')[0], [f's{i}' for i in range(100)]
    r.call(builder, 'PUT', '/v1/tenants/acme', {})
    for t in ['hot'] + many: r.replace(t, 3000, builder)
    def run(title, hot, rest, seconds):
        load = r.load(D, seconds + 2, writers=r.having('commit'), readers=r.having('serve'), edits=[[['hot'], hot], [many, rest]], follow=20, most=2000, reads=[['hot', ['hot'], 3000, 50, 1]])
        time.sleep(2); t, before = time.time(), counts(); load.wait()
        log(title, spread(x['end'] - x['start'] for x in records(r, t) if x['kind'] == 'edit'), {k: round(n / seconds) for k, n in (counts() - before).items()}, 'calls a second')
    run('warming up', 100, 400, 20)
    for name, air in (('20 ms flat', dict(median=20, p99=20, errors=0, mbs=90)), ('20 ms, p99 200, 0.5% errors', dict(median=20, p99=200, errors=.005, mbs=90))):
        weather(**air)
        for hot, rest in ((5, 5), (150, 350)): run(f'{name}, {hot + rest} edits a second:', hot, rest, 20)
    check(r, builder)
finally: r.down()
