package transport

// Each service numbers its methods upward from one of these. The numbers are part of the protocol, and are never reused.
const (
	FirstRaftMethod            Method = 100
	FirstControlMethod         Method = 200
	FirstControlExchangeMethod Method = 210
	FirstRoutingMethod         Method = 300
	FirstShardMethod           Method = 302
	FirstReplicationMethod     Method = 400
	FirstBodyCheckMethod       Method = 450
	FirstRestoreMethod         Method = 470
	FirstAdminMethod           Method = 500
	FirstPackStoreMethod       Method = 600
	FirstFragmentMethod        Method = 650
	FirstDiskMethod            Method = 690
	FirstCompactMethod         Method = 700
	FirstPackingMethod         Method = 720
	FirstGovernorMethod        Method = 800
)
